# An unfinished load as the only copy of an owner's rows

A node loads the pages of a first snapshot, and of one above `max_staged_bytes` (48 MiB), straight into its table. The owner is
masked until the last reply. If the owner loses its disk and its table meanwhile, and no other node holds its rows, the
load never ends and the node discards it. Both cases below are open.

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
abandoned, would keep that state at the cost of a second copy in the table. It has not been tried.
