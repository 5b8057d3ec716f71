# Starts without a quorum, and exits without a handover

## Which starts need a quorum

In 0.3.0 every start without a table waited for half of the members. Servers that an autoscaler had ended counted for 72 h, so
`retired_servers_block_reboot.py` (4 of 10 members running) left a rebooted server without writes or routes. A rebooted, cut-off region did the same.

With writer ids, no merge rule needs the quorum. It still protects two things: freshness, and rows from a disk that may be a backup.

| Option | Result |
| --- | --- |
| No start waits. Inherited rows stay unrouted and unlisted until a quorum or their next write | Not built. Every replica must know which rows are inherited, which needs a field in the link record, the owner's answer and the saved state. The owner must also keep all tables incomplete while one such row runs, and accept stops of rows that it does not list |
| Announce the table's id as the boot, so that the existing standing hides those rows | Not built. Peers could not tell it from a reboot, and would give fresh empty answers for running instances |
| Only a reboot on the original disk skips the wait | Chosen. Its disk has no routable row, so replicas need no new rule |

The cost: a backup, an empty disk, and a lost table within one boot wait as before (K511). A snapshot of a whole device looks like the original disk,
so after a reboot without a quorum it lists its older, unroutable rows until a holder returns.

A rebooted node is fresh once it has caught up with a ready neighbor. It gives a majority 3 s first, since its first link map arrives before it has a path to any hub.

Two mistakes on the way:

- A node without a quorum first looked like a running fleet to its peers, since it accepts writes. After a staggered cold start nobody then flooded the stored
  dead members, and the next quorum was counted from 4 members instead of 7. `successive_cold_starts_do_not_lower_the_quorum` found it. A flag that lasted only until
  the quorum did not help, since the node with the latest disk lost the race. The link record now says `is_provisional` until the start has ended.
- Its table looked like proof of a quorum to the next process. The table now has `is_unverified`, which also ends K14's case with a second restart.

## Ready only with the rows

A catch-up counted only confirmed owners as progress. Owners take turns page by page, so with large owners none is confirmed for seconds, and a start
with 4 million rows reported ready after about 9 s. Loaded rows now count too, and after 10 s the node serves stale answers meanwhile. That fleet was not measured again.

## Exits

The handover had its own connection, id, hellos and two messages. A fenced process now returns to the state of a name check, which peers already handle, and uses
digests and fetches. One case needed more: if its only neighbor is the other process of its name, that takes rows only by a recovery, so it gets `Ahead` on the link.

It also offers what it holds of other owners. Otherwise a stop that had reached only the fenced copy was lost across regions, where new links compare no heads (K291).

A refused start offers its dots too, which ends the loss of writes that only its disk had (K18). Writer 0 does not count as shared, since all clusters have it.

"Until a peer has its dots" has a limit of 10 s. Without one, a process whose rival has died would never serve, whereas its next start takes the name or offers the dots again.

`zroute leave` is the same departure, after a replacement by no rows. The agent exits with 3, since the unit has `Restart=always` and status 0 is that of SIGTERM.
