# Gaps in the recovery after a disk loss

Three of 721,000 seeds failed at e25ac19. Each now has a script that fails on that commit.

## A restart that looks like a new node

In seed 83206445 two nodes with empty disks met each other first. The new link record of one replaced its previous record everywhere
before it saw that, so it took its name for new and asked no holder.

| Rule for a node that seems new | Simulated cold start of 300 nodes, one run each |
| --- | --- |
| Ask nobody | 4.7 s |
| The whole check of a restart | 6.8 s |
| Ask the neighbors, and every member if one knows of earlier versions | 6.5 s |

On three more seeds the first rule took 4.4 to 5.3 s, and the last 5.6 to 8.0 s. So the weaker check saves little, and the cause of the 2 s is
not traced. With it, the test of a ten-minute cut also counted 1.54 copies of the missed rows, against a limit of 1.5. That is not traced
either; the rule affects only how the fleet forms. With the whole check and the 9 s bound on heartbeats, the script of a start on paths with
3.5 s of delay failed the checker of healthy routes, also untraced.

So a node that seems new opens its epoch without asking, unless a neighbor's fetch request or report of a merge names versions of it.

## A check that ended with the epoch

The check ran once, before the first epoch, but what it protects is the first fresh table. Two seeds at 4879760 fell between the two.

| Seed | Trace |
| --- | --- |
| 120375953 | Two empty disks formed a fleet while the holder was down. One was paused for 42 s between its epoch and its first table. It then heard of its lost rows, and turned fresh 12 ms later with the request for them outstanding |
| 121023145 | The holder started 70 ms after the owner, and a settled node fetched the rows from it. The owner turned fresh 0.1 ms after that node's report |

Asking before every epoch would fix neither, since no holder ran at that time. The check now stays open until the table is fresh, and
a recovery delays that until its rows are merged. A node that seems new asks during its catch-up, which takes a round trip to every region anyway.

| Simulated cold start of 300 nodes | Seed 0 | Seed 1 | Seed 2 |
| --- | --- | --- | --- |
| A node that seems new asks nobody | 4.7 s | 4.4 s | 5.3 s |
| It asks during its catch-up | 4.7 s | 4.4 s | 5.3 s |

Three things failed on the way:

- An established hub asked itself, and waited for the 10 s timeout: 14.2 s for the cold start.
- The second seed still failed. The settled node answered that it held nothing and was fetching the rows, and that counted as final.
  Such a member is now asked again after the epoch, which ends a fetch for versions that nobody holds.
- A node with a stale, frozen table withheld its answer until it had caught up. Two that started alone would have waited for each other,
  so only a node that has been fresh does that.

A member can still answer that it knows of nothing, and then fetch the rows from a holder that has just started, before the owner's
epoch reaches it. The owner then recovers them after its first table, as from any holder that was down. Counting only answers from
members in the owner's epoch would close that window, but every start would wait for all hubs to merge its rows. That was not built.

## A start and a resumed hub that waited for each other

In seed 120567846 at 4879760, an owner with an empty disk had waited 41 s for two paused members, which then resumed. A resumed node
answered no holder query until it had caught up, and its catch-up waited for the owner, which could not answer before its epoch.
Only the 3 s without progress ended that. A third node, which started meanwhile, had the same timeout and published its table without the owner.

| Option | Verdict |
| --- | --- |
| The resumed node does not wait for an owner that asks it | Not tried. It would answer for its region before any round of anti-entropy |
| A start waits 8 s for an owner without an epoch | Not tried. The resumed node would wait as long |
| The resumed node answers at once, and marks the answer as provisional | Chosen. The owner opens its epoch and asks again before its first fresh table, as for a member that is fetching its rows |

## Hubs that lag

In seed 85108171 all neighbors and hubs of the owner were ahead of an earlier disk loss, and held less than its backup. They knew of a later
epoch, but answered only with what they held. Full tables have the same effect. An answer now also has the target of the sender's fetch.

## A failed write in a backup

In seed 82913206 a backup held a failed write that changed one row and added another. The later history had a delete whose key nobody
knew any more, so the union dropped the added row and kept the changed one.

The first fix let any later epoch that lacked only the log's last write replace the log. A scripted test showed that this loses an
acknowledged write after two disk losses, which the log cannot tell from a failed one. So the rule applies only if the write adds a row
and the later history may have deleted rows. An owner that has already shown the write still drops only the added rows. To keep them,
replicas would have to retain tombstones.

## Restated rows on a stalled disk

Restated rows were transactions that no client would repeat, so a stalled log write could not be abandoned. After a quarantine they
were unnecessary: a receiver enters the next epoch by a merge, which has the valid rows. After an epoch below a peer's, they now take
versions just below the next epoch, like the winners of a recovery. Their content is durable already.

## Restarts before the recovery

An owner that had lost its disk knew which writes were new only within one process. With its clock behind, a restart let the lost
writes win over them. And each restart with a write adds a range of versions, so the 49th closed the gap that the lost rows were in.

| Where to record the first new version | Verdict |
| --- | --- |
| In the log | Wrong. A log with writes that no peer has seen, below the peers' versions, is also what a backup looks like that is restored after a second disk loss. Its writes are then the older ones, and would undo later stops |
| In the log, trusted while the clock is behind the peers' versions | Not built. It makes that error only under a wrong clock, and would also cover a reboot, after which no such row is routed anyway |
| In the table | Chosen. No backup restores a table, so the versions assigned since its creation are the latest in time |

A peer that has any of those **local** versions continues this history, and what else it holds is later; a kill or a full table can keep
versions out of the table. So only other peers cause a restatement. Afterwards the restated versions are the only local ones, or a second
holder would make the owner restate the rows that it recovered from the first. Gaps among local versions are bounded apart from the earlier ones.

Two more defects needed no restart. A replacement under the wrong clock did not delete the lost rows, because the tombstone floor
stayed below them; it now moves with the restated rows. And a lost undrain won over a new drain; the table now records the local drain state too.

One wrong order remains possible: a name moves to another host and back to a table none of whose writes any peer has seen.
