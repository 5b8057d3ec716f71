# K1053, K1151: a removal omitted writers

**Found by** two models, which reused a name 1,070 times and purged one whose drain a later boot had ended.

**Symptom.** A new server inherited a drain or old rows.

**Cause.** A removal kept the 1,024 lowest ids, and named only the writers that still held something. A lagging peer can outlast the changes that supersede the others.

**Fix.** It names all writers, drops the earliest beyond 1,024, and then [hides the unnamed ones by a bound](../../design/reused-names.md).

**Tests.** `removal_omits_writers_above_1024_and_new_server_inherits_drain.py`, `removal_omits_superseded_writer_and_new_server_inherits_drain.py --retention`, and the unit tests of `identity/removal.rs` for the repeated reuse.
