# An unfinished load as the only copy of an owner's rows

A node loads the pages of a first snapshot, and of one above `max_staged_bytes` (48 MiB), straight into its table. The owner is
masked until the last reply. If the owner loses its disk and its table meanwhile, and no other node holds its rows, the
load never ends and the node discards it. The last section has the fix.

## A first load

Seed 43030577 fails the P1 checker, which counts the rows of a masked page as held. This script does the same, with one node
in `syd` and one in `ams`:

1. n1 writes 81 rows with 1,000 bytes of metadata in one transaction.
2. n0 restarts without a table, and loads the first page: 31 of those rows and 2 earlier ones.
3. The host of n1 reboots, and n1 starts 25 s later with an empty disk.

In a prototype, n0 offered the loaded rows to the owner alone, each under its own version. The owner recovered them, and both
the seed and the script then violated P5: "n1 shows write 3 of n1 without its change to k38", in the seed.

No subset of a page is known to consist of whole transactions. Rows do not record their transaction, and a row of the same
transaction may have been replaced by a version in a later page. So the owner can either lose the page or show part of a
transaction. It loses the page, which no lookup on n0 has seen. The documented limit for an owner whose other holders have all
rebooted describes this outcome, but the checker excuses only a holder that has no rows.

## A load over rows that were shown

Here the node also discards rows that it has shown, which violates P1 and P2. No seed has found it. With pages of 200 bytes and
a staging limit of 1,000 bytes:

1. n0 and n1 agree on 2 rows of n1. During a cut of 30 s, n1 writes 194 more.
2. After the cut, n0 exceeds the staging limit and loads the pages.
3. The host of n1 reboots, and n1 starts 2 s later with an empty disk. n0 loses the first 2 rows.

A loading replica answers no snapshot query, and `abandon_transfer` clears it. The load has overwritten rows, so the
earlier state cannot be derived from the table. An `Archive` of the replica, created before the load and restored when it is
abandoned, would keep that state at the cost of a second copy in the table. It was built later.

## Rollback

| Option | Verdict |
| --- | --- |
| Stage all pages in a block of the table, and merge them in one commit | Not built. It masks nobody, but needs space for three copies and one commit of 250,000 rows |
| Record a transaction id in each row, and keep the whole transactions of a page | Not built. A later page may have replaced one of their rows |
| Archive the replica before the load | Chosen. `Archive` existed, and a first load needs none |

The archive exists only while the replica loads, and the saved state names it, so a restart rolls back too. A query from the owner ends the
load at once, since the fetch's eight attempts can outlast the owner's wait. A load that runs out of budget starts again from an empty
replica and keeps the archive; a rollback there would loop. Transactions that arrived during a load were never shown, and are fetched
again. Without space for the archive the merge is deferred, which trades convergence on a nearly full table for the rows.

An owner that loaded its own rows used to keep the pages when its holder fell silent, which showed part of a transaction. It now deletes
the entries with unrecorded versions, and restores each archived entry whose key has no later one. That keeps its writes during the load.
A replacement lists the table's rows, so it waits. The first test also found that such writes were acknowledged while their rows were masked.

With `--force-loads --disk-loss --max-hosts 8`, 11,852 seeds from 100,000,000 on violated none of P1, P2, P5, P6 and P8. One failed P3 because
an owner was masked for a load. Lowering the staging limit in ordinary seeds failed the checker of healthy routes for the same reason, so it is a flag.
Random faults rarely interrupt a load: none was rolled back in the selected seeds below 1,000, so scripts cover that.
