# What the checkers exempt

A model that reviewed 26a8a18 listed 30 weakened tests and exemptions, W1 to W30; [test-changes.md](before-0.3.0.md) has their origins. Another model
went through them after the fixes. An exemption is "argued" if no design avoids the case. It is a "gap" if it is wider than any such argument, or hides a known issue.

## Audit

| | Exemption | State |
| --- | --- | --- |
| W1 | A write may be lost with its owner's disk and table | Narrowed: tables that are lost one after another no longer count if one outlasted the recovery, and a peer that gets the write only after the loss now counts as a holder 10 s later. The rest is argued in [K27](../bugs/identity/k27-every-copy-destroyed.md) and [K13](../bugs/recovery/k13-start-without-quorum.md). Gap: the holders of an unsampled row are inferred from faults |
| W2 | An answer may precede its write by the clock error | Kept, since hosts' clocks differ by that much. The planted test now covers a delete too |
| W3, W5 | Late changes on a saturated host and a few slow lookups are inconclusive | Gap. The audit cannot tell whose load it is. `.ci/audit` fails if P3 is inconclusive, and accepts that for P4 |
| W4 | P3 is not judged near a network fault, above 20,000 changes/s or for an impaired owner | Narrowed: a fault that begins over 3 s after a write no longer excuses the 2 s. P3 is promised for a healthy network. The load and an owner that was impaired in the 10 s before are gaps |
| W6 | Flaps after a slow restart, under two faults, or during a large fetch | Kept. Two silences can add up to one that P7 must take for a death, and a node cannot route rows that are still in transit. Gaps: it covers any two faults, and it times a restart to its readiness, since it cannot see when peers are reached |
| W7 | No query lacked EDNS, and a stale NXDOMAIN is a limit | Half of the queries lack EDNS again. An unmarked NXDOMAIN is a violation, and so is one for a last known route. The marked one stays a limit, argued in [K69](../bugs/api/k69-no-route-from-incomplete-table.md) |
| W8 | Fresh empty answers under combined faults; an exit at a start during a disk fault | The second is removed. The first is a gap, as W6 |
| W9 | A recorder started agents before their predecessors had ended | Fixed: it waits for the lock of each data directory |
| W10 | Untested features | Gap in the audit. The simulator's random scenarios now have mutes and corrected drains, besides replacements and purges |

### After writer ids

Each excuse was compared with docs/guarantees.md of 0.4.0. This replaces W1, W6 and W8.

| Check | Excuse | State |
| --- | --- | --- |
| P2 | An acknowledged version may fall if the previous write may be lost | Removed. A writer starts above the Unix time |
| P1, P2, P6, own writes | A write may be lost unless a holder was healthy for the 10 s before the answer | Narrowed to K13 and K27. A start must have the write when it is ready if a holder was in reach throughout, and otherwise once they have been connected for 10 s. It then stays recovered, whatever happens to the holder. A starved holder counts |
| The same | A holder that no record shows counts only if the whole network had no fault until the recovery | Narrowed: each node that P3 required to have the write is a holder |
| P2, P6 | A node without its table may go back to before such a write | Kept as K27 and K13, with the narrower meaning of "may be lost" |
| Flaps | Any disk loss of the owner in the last 10 s | Narrowed: no peer with a table was in reach during the start, and the observer has lost its table too |
| Flaps | A restart that took over 4 s to become ready | Narrowed to that node's own table, which is documented as stale. Peers must route to it for 25 s |
| Flaps, empty answers | Any two faults on the pair of nodes | Removed, but for a node that ends its own silence of over 4 s while the owner is impaired. Its table was stale, and it masks an owner that does not confirm. Seed 7703 showed that after a pause of 18 s |
| Flaps | A node without its table may drop an owner that has ever made a large write | Removed |
| Flaps | A node may mask an owner over capped links, or after a long pause in which it missed a large write | Kept: its stops arrive too late. It is no longer counted as a limit, and capped links now suffice without a restart |
| Flaps | A silence of over 4 s, a cut between the two, a reboot, a full table | Kept. Each is documented |
| P3 | An owner need not be routed from a disk loss until its rows are written again | Narrowed to starts without any holder in reach |
| Empty answers, health | A probe or its verdict may be lost with the owner's disk and table | Narrowed in the same way |
| Empty answers | A marked NXDOMAIN | Kept as K69 |
| P1, P2, own writes, reboots | None: a conflict would have been a violation | New, since conflicts are documented. An unrouted row may show either history if a node with a table was out of reach during the start, and the row was last written before that node's return. Its version must not fall. Gap: listings do not name the verdict, so the audit does not require a conflict |
| Flaps, empty answers, reboots | None | New, with the documented rule that a start without its table routes no earlier row while it cannot ask a member (after a disk loss) or a majority (on its own disk). It needs such a silence during the start, and ends with it or with the next write of the row |
| Answers, availability | None: a stop with its previous metadata was a wrong answer, and its reply an error | New, since docs/api.md documents it. The metadata must be shorter, and the owner's table full during the write. Seed 3 with `full-tmpfs` failed on it |
| P3, P4, availability | W2 to W5 | Unchanged. They do not depend on identity |

`disk_losses.rs` plants a violation for the removed and narrowed ones. One existing test changed: `paused_node_may_drop_a_large_owner_only_if_it_can_have_missed_the_large_write` expects no finding instead of a limit in its documented case.

## Simulator

| | Exemption | State |
| --- | --- | --- |
| W11 | P2 and P6 forget a write that the owner's disk and the observer have both lost | Narrowed: not if a node that both starts must have found has the row, or has applied its delete. The rest is K27 and K13 |
| W12 | Rows may vanish after two disk losses and a delete | Removed. After two disk losses and a delete, a row may instead be kept in doubt and unrouted, which is the remainder of K23 and K24 |
| W13 | A first table is checked only after 10 s of healthy network; rows on an unwritable disk and unfinished loads are exempt | Narrowed: only the paths between the owner, one contact and the holder must be healthy, and the table must also have the holder's deletes. That found [K272](../bugs/membership/k272-start-asks-one-seed.md). The rest is argued in K13 and [K89](../bugs/recovery/k89-incomplete-last-copy.md) |
| W14 | The 2 s of P3 are not checked near any fault | Narrowed: both bounds apply on each side of a complete cut, and while other processes stop, pause or start. That found [K270](../bugs/membership/k270-new-parent-shortens-replay.md). Near such a fault the check falls between 2 and 2.25 s. Connection resets count as a network fault. Gaps: an outage of most of the owner's or the receiver's region, which is [K271](../bugs/membership/k271-failover-after-most-of-a-region-dies.md), and a faulty owner with pages of a few rows |
| W15 | Healthy routes are not checked where faults meet; a restart is brief up to 3 s | Narrowed: a restart is brief up to 4 s, and loss with a change of topology exempts only the degraded paths. A host's brief outage beside another fault stays exempt, as in W6. Gap: that other fault may be anywhere |
| W16 | A group could stay stale; nodes that nobody can dial are left out; a disk fault or purge restarts P8's clock | The first is narrowed to a lone node, and to nodes that all have empty disks and so need `bootstrap`. The last two restart the clock only for that owner's rows and start, and for digests, which cover them. Without an address there is no connection, a failed disk opens no epoch, and nodes purge by their own clocks |
| W17 | Injected delay extends P7; duplicate names are skipped | The first is kept: a packet that arrives after a cut looks like one of a live owner. The second is narrowed: in random scenarios all checks apply until the clone has joined, it must not join beside a healthy fleet, and connected namesakes must not both go on. From 20 s after the clone's exit, P7, the original's liveness and P8's rows are checked again, and an exit for a duplicate name is a violation. Gap: the checks that need an order of the name's writes, P3 among them, stay off |
| W18 | A row may be `stopped` after a lost stop | Narrowed: it needs a client's later stop or delete of that very row, and some node must have shown the row as withdrawn for a stop. P6 then demands it |
| W19, W23 | Large tables are scanned every 250 ms; CI has 4,800 seeds | Gaps, for run time |
| W20 | Missing faults; `--force-loads` omits two checkers | The faults are added, see below. Both checkers now run with it, and exempt only an owner whose pages some node has been loading, which is the masking of [K98](../bugs/capacity/k98-large-merges-mask-owners.md) |
| New | A start without a table in a minority need not become fresh | Argued in K13. Narrowed: it must if most of its region has followed it to its end, has heard some other node since, and has not purged it. Gap: it need not if those peers have restarted ([K511](../bugs/membership/k511-restarted-peer-is-no-regional-quorum.md)), and P8 compares only digests for such an owner |
| New | A row may vanish or be unrouted after both a removal and a disk loss | Argued in K27: the removal has purged the last copies |
| New | A fenced process need not show a write | It has closed its links, like one that has exited. It must not renew its table ([K356](../bugs/membership/k356-untraced-seeds.md)) |
| New | An owner whose table is full need not show a write when it acknowledges it | Its answers must be stale meanwhile, and it must show the write once it has space |
| New | An owner need not be routed for 20 s after its unmute | Narrowed to 2 s on an undisturbed fleet. The node must first hear whether a correction is on its way, and its answers must be stale meanwhile |
| New | An owner may be last known on a node that has lacked its latest epoch; a withdrawn row need not be routed; a restart at a new address without a table is a long outage | Removed with the fixes of their causes. A withdrawn row is exempt only as in W18 |
| New | An owner's order is not checked once it has begun a run below an earlier one | Argued in [K15](../bugs/recovery/k15-lost-write-wins-with-clock-behind.md). It needs a lost disk, a backward clock step and no holder that the start must have found. P8 still applies, and once the fleet has converged so do P1 and P3 for new writes, and the ban on masking. Gap: P2 and P6 stay off |

## Other tests

| | Weakness | State |
| --- | --- | --- |
| W21, W22 | One seed, while others fail | See [K93](../bugs/capacity/k93-stops-under-overload.md) and [K101](../bugs/capacity/k101-second-copies-in-a-heal.md) |
| W24 | Waits between two invalid transactions | Kept. The test asserts an entry for each, and a transaction of an outdated epoch got none until the fix of [K96](../bugs/capacity/k96-invalid-duplicates.md) |
| W28 | A timeout of 120 s; no test of the feed's byte count | The timeout guards against a hang, and no promise depends on it. The count has a unit test again |
| W29 | The fixtures miss packs that span datagrams; no start misses a bulk transaction | The fixture of bad input reassembles fragments, and that start has a test. Gap: the simulator's faulty owner leaves fragments valid |
| W30 | The lab's owners load in turn | Gap. `bulk-spread:rows=400000` has the simultaneous load, and needs 3,000 agents |
| W25 | `abandoned_loads` was only printed | Both tests require a rollback |
| W26 | 2.5 MB to 34 regions in 0.4 s was reduced to one region | Restored, and expected to fail. It needs 85 MB in flight before any feedback, while the next test forbids overflowing an uplink of 500 Mbit/s, which the sender cannot yet tell from an unlimited one |
| W27 | `wait_for_routes` waits through stale answers; the corrupt-log test passed without saved members | Most waits on a single agent, or for an app that already has a route, fail at any stale answer. The others follow a start, a join, an unmute or a faulty peer, or wait for a first route from a peer, where an answer may be stale. The agent with the corrupt log restarts at a new address, so that its peer cannot dial it |

## Open fault cases

A case that no timing can make hold is `open-strict`, and fails if it passes: a listing above the size limit, a dead owner's rows after a reboot, and a truncated table.
The others stay `open`. They depend on a race or a measured time, or look for a wrong answer within a period, which a busy machine can miss. The case of moved keys was not shown to be deterministic.

## Edits between 26a8a18 and fd8db26

A model that had not written them read the removed and changed lines.

| Files | Verdict |
| --- | --- |
| `replica_tests.rs` | Weaker: it ignored rows in doubt and raised versions. It again compares all rows and requires that their versions never fall, and it allows no row in doubt after one disk loss |
| `recovery_tests.rs`, `reopen_tests.rs`, `upgrade.rs`, `.ci/upgrade` | Stricter. After a second disk loss a deleted row may remain in doubt, but no row may be dropped; a commit must survive whole; two releases are upgraded |
| `diagnostics.rs`, `invalid_writes.rs` | They follow intended changes of mutes and of the upload budget, and assert as much |
| `bad_input/fixture.rs`, `generator.rs` | New fields only |
| The simulator's `durability.rs` and `convergence.rs` | Their exemptions are in the table above |

## The added faults

They found K160 to K166. Kills inside a step, mutes and changes of region found nothing.

All seven kinds are a default from seed 10,000. They are drawn from a second random stream, so the seeds below 10,000 keep their schedules. Three of their first failures were the simulator's own:

| Failure | Cause |
| --- | --- |
| A route to a deleted row after a kill | An anonymous table moves when it grows, and the kill came before its readers had followed. A file does not move |
| Starts that took over 20 s | The page size ignored large replacements, so 200 rows took 100 round trips |
| Fleets that never merged | All hosts had changed their addresses, or the bootstrap host had moved with an empty disk and no running seed |

## Two findings of the audit on e89cbb2e

Both were traced in the recordings, and are documented behavior.

| Finding | Trace | Change |
| --- | --- | --- |
| Seed 1, a flap of under 0.3 s | The observer was paused for 3.98 s under 20% loss, and missed a bulk write with new addresses at the start of that. It masked the owner 4.95 s after the write, as the bound of 5 s for stops requires | Such a mask is explained for 2 s after the pause, only under loss and only for an owner with a missed write of over 4 s ago |
| Seed 3, P2 | A write in flight at a kill was repeated after the restart, and took a second version. A cold start with an old disk then lost every copy of that version | The repeat counts as a newer write, under the same conditions for a lost one |
