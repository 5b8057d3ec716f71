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

So a node that seems new still asks nobody, until a neighbor's fetch request or report of a merge names versions of it. That adds no
message, but a node that opens its epoch before any such message still recovers only afterwards.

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
