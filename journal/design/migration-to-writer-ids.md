# Converting tables and mutes to writer ids

## Problem

Release 0.4.0 names each change by a writer id and a version. Logs convert as they are read. A table is harder: proxies read it during
the conversion, it may hold the only copy of a dead server's rows, its file system may be full, and the agent can be killed at any store.

## Options for the table

| Option | Outcome |
| --- | --- |
| Discard it, and fetch everything | Rejected without a trial. The upgrade to 0.3.0 did that at first, and lost dead owners' rows and last known routes (K133, K134) |
| Build a second table and rename it | It needs twice the space, which a full tmpfs lacks |
| Rewrite each row | It needs space for the new records and trie nodes, and readers retry meanwhile |
| Change one word of each record in place | Chosen. The write time has the position of the writer id, and one word has both its flag and the checksum. The record keeps 6 unused bytes until the row's next write |

Readers of 0.2.0 and 0.3.0 read neither that flag nor the standing, so the readers' format stays 2.

## Order of the steps

1. `Writer::reopen` reserves the space. Until then the earlier release still accepts the table.
2. It gives rows below the minimum routable version the standing of another boot, and raises the writer format.
3. For each owner: clear the write times, commit the new journal, store the new state.
4. Store the node's state, which has the format number.

Each step can be repeated. A kill between the journal and the state leaves a new journal beside an old state, which the old formats do not mark.
Telling the two encodings apart by a trial decode would be a guess. A converted journal instead ends with an empty entry, which is shorter
than any old one. `tests/migration.rs` kills the conversion of real tables of both releases before each of its stores.

## What has no counterpart

| Old state | Conversion |
| --- | --- |
| The archive of versions that a dead owner has lost | It is merged into the rows, since it may be the only copy. Both histories become writer 0, so the higher version wins and no conflict shows. The runbook therefore asks for `verify --all` first |
| An unfinished load | It is rolled back to its archive |
| A tombstone above a gap | Writer 0 has none. Dropping it would let an earlier row of its key arrive and be routed. Its version becomes unseen, and the delete a deferred change |
| An own transaction that is partly applied | It is completed if it fits, and otherwise by the log |

Release 0.3.0 itself has written the archive in the tests. They add the other three states to its table.

## Mutes

A mute is now a write, which needs a ready agent. So the names in `muted.json` count as muted from the start, and are written afterwards.

The first rule ignored the file if the name had a writer that the log lacked. `backup_revives_mute_lifted_before_upgrade.py` failed with it: a server that
has no mute and writes nothing has no writer, so its backup looked current. The import now always ends with an entry for the node's own name,
which peers replicate. That also removed the comparison of writer counts. A backup still revived a mute if every holder of that entry was out of reach during the start, so its mutes now yield to that entry (K485).

## Wrong guess

The first reservation allowed twice the size of a saved state of 0.2.0. A tombstone of 3 bytes becomes a deferred change of several times that size, so it is now six times.
