# Retirement of writers

**Problem.** Each reboot adds a writer, and at 8,192 a name refused all writes (U8).

**Decision.** The owner rewrites what the earliest writers hold, drops them, and publishes a bound. The [protocol's README](../../crates/zroute-proto/README.md#retired-writers) has the steps.
The bound is a register in the removal, which every node already stores, floods and merges by its maximum. So no format changes.

| Option, not built | Why not |
| --- | --- |
| A higher limit | A head has a range for each writer, and the limit would only move |
| Every replica drops the writers in place | It keeps the routes, but fetch targets, answers, transfers and checkpoint progress all hold dots. Discarding the replica already resets each of them |
| A new history with all rows, in one step | The table and the log must change together, and peers see a fork until the bound arrives |
| A low threshold, which keeps heads small | Each retirement costs a fetch on every node, and a node of 0.4.0 does not follow it |

**Cost.** Once in 4,608 writers, the owner's rows are missing from stale answers for one fetch, and only its own disk has them meanwhile. That was not measured on real agents.

**Limits.** A change of a retired writer that only an absent peer holds is lost. So are the writes of an empty disk that has not learned the bound, if its clock is behind that, and the first writes of a memory snapshot whose writer has been retired since.

**Random faults (simulated).** With the threshold set to 3 and 4 for the experiment, 31 of 949 seeds of up to 8 hosts failed a checker, and none panicked or failed to converge. 27 reported the mask or a rewritten standing, which are
the costs above; they were classified by their messages, not traced. The other four lost a row after a restore of memory, which fits the last limit. At the real threshold that takes a snapshot that is 1,536 writers old.

**What failed.** A rewrite is of the live boot, so a running row of an ended boot cannot keep its standing, and becomes a conflict. The simulator's checker rejects that as a conflict without a concurrent write.
It was left as strict, and a unit test covers those rows. A writer with another boot id would keep the standing, but peers would take it for a reboot.
