# K1107: a table older than `retention` drained or unrouted a new server

**Found by** a model that stopped one agent for longer than `retention`.

**Symptom.** The new server of a purged name inherited a drain, or its rows became conflicts.

**Cause.** A purge without a removal left no trace, so the returning table was a late holder. After a leave, the cause was that of K1106.

**Fix.** Each node [stores a removal of what it purges](../../design/reused-names.md), and passes it to a process of that name which knows no writer.

**Tests.** `table_older_than_retention_unroutes_successor.py`, also with `--drain`.
