# A start took silence as proof that its disk was current

**Found by** the simulator and the audit, which then excused it as a limit. A model that tested the programs wrote the scripts.

**Symptom.** An owner started from a backup, without its table, behind a cut. After 10 s it routed a stopped instance as fresh and
listed it as running. A client that renewed the listed rows then undid the stop on every server.

**Cause.** Three timeouts ended the check of the disk: one with no peer at all, one with any single peer, and one while a known
holder was still sending.

**Fix.** A start without a table that knows of an earlier run needs a quorum (`lifecycle/quorum.rs`). `members.json` also stores the
number of unpurged members, since the number of live ones shrinks during a cut. The check of the holders no longer times out while
a live member is known to hold more, or while most of those asked are silent. It also asks neighbors that are restarting.

| Option | Result |
| --- | --- |
| Wait for every member | Not built: a large fleet always has a dead one |
| Most of the fleet only | Not built: no server of a region could reboot during a cut of that region |
| Wait for every live member that was asked | Built. Three tests of slow paths failed, and one unresponsive hub would block every reboot |
| Most of the fleet, or most of the region's other servers | Built. In a region of two, one peer that had been down during the stop was a quorum |
| The same, counting only regional servers that followed the owner to its end | Chosen |

A model that tested the fix found two more faults. A backup from a smaller fleet lowered the quorum, so starting peers now
exchange their stored counts (`backup_of_smaller_fleet_passes_quorum.py`). A waiting server made its peers' tables incomplete, which
it no longer does after a reboot, since none of its rows is routable (`start_without_quorum_makes_peers_stale.py`).

The same model saw successive cold starts pass with 4, 3 and 2 of 7 servers. Each forgot the dead members, and stored the lower count.
`members.json` now has the members by name, and a cold start floods those that its link map lacks as dead. While testing that, K81's script
showed that two new servers gave a cut-off member its majority of three, so the stored members now count by name.

| When to restore the stored members, by reasoning | Result |
| --- | --- |
| At every start | An old disk would bring removed servers back into a running fleet |
| Before the first link map | All members would begin each cold start as dead, and be probed |
| After the catch-up, if no member was ready and no peer had [a later disk](../membership/k129-outdated-member-count.md) | Chosen. The file grows by about 110 bytes for each member |

**Cost.** A server that reboots in a minority, or together with half of its cut-off region, is not ready until the heal. The same holds
in a cut-off region of two. In a fleet of two, a reboot needs the other server or its earlier removal. `zroute status` says so, and the runbook has the procedure for a last survivor.

**What remains.** A silent holder looks like a dead member that holds nothing. So a change that no member of the quorum has is
missing until its holder returns. No rule that tolerates one dead member avoids that. The wait for a live holder has no
timeout, since its end would undo that holder's stops; `status` names the holder.

One way to narrow it was built and dropped: a disk that is empty or [a copy](../membership/k14-early-backup-founds-cluster.md) does not count itself. That
fixes the case of three servers. But it differs only where an odd fleet has exactly its majority, and there it blocks the replacement of a disk beside one dead
server of three. Seven of 127 simulator tests of starts and recovery failed with it.

**Tests.** `quorum.rs` and `cold_starts.rs` in the simulator; `old_disk_serves_stopped_instance_while_holders_are_cut_off.py` and
`renewal_from_old_listing_undoes_stop.py`. Tests of late recovery had relied on the timeout. They now start the owner as a last
survivor (`Action::ForceNextStart`) and keep their assertions. Two tests of discovery now provide a quorum. The simulator's
checkers demand no fresh table of a start without a table in a minority.
The tests in `cold_starts.rs` failed with the fix disabled.

**In 0.4.0.** "What remains" was too quick: inherited rows now wait for every member, and the witnesses are gone. See [unverified rows](../../design/unverified-rows.md), also for the snapshots that remain.
