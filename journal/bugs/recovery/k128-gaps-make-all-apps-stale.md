# Any owner's gap made every empty answer stale

**Found by** a model that attacked the fix of [K36](k36-stop-overtakes-start.md).

**Symptom.** With 12 servers and 2,000 changes/s, 4 to 26% of the lookups of an app without instances were stale. At 3,000 owners nearly all would be.

**Cause.** That fix set one flag for the whole table while any replica had a gap in its versions or a partly applied transaction. Small transactions
overtake larger ones by design, so gaps are ordinary.

**Fix.** Take the owner's last state without a gap. An app that has lost no route since then still has all routes of that state, so its empty answer
is only as late as any change in flight. The table therefore lists just the apps that lose a route of an owner with a gap, before the commit
point, and releases them after the commit that closes the gap. An update counts as a loss if it changes the metadata, since a filter can then lose the route.
The list survives a kill. A watch of one app is `incomplete` only for that app.

The table's format version stays 2. The list hangs on a header word that was constant. A reader of 0.2.0 ignores it, so the table-wide flag is still
set for such readers, and newer ones subtract it.

**Rejected, by reasoning.**

| Option | Why not |
| --- | --- |
| Release an app once the watermark passes its stop | Start b, stop a, start c, delete b: if the delete comes before the start of b, the watermark passes the stop while c is still missing |
| A fixed bitmap of app hashes | A bulk write fills it, and collisions make unrelated apps stale |
| Repeat a lookup if the list changed during it | Frequent gaps would starve a long filter. Only the search for the app is repeated |
| Show readers of 0.2.0 no flag | They would give wrong fresh answers again |

**Cost.** A copy of the list, at most 32 KiB, for each change of it; one row lookup for each removal in a gap; two loads of a header word in each lookup.

**What remains.** Every empty answer is still stale during a gap in three cases: with a library of 0.2.0, above 4,096 pairs of app and owner, and on a full table.
A reader of 0.2.0 that is descheduled for a whole gap can miss the flag.

**Measured on 0.4.0.** `zroute-lab run --regions iad,fra,syd,nrt --phase steady:loss=1`, one run each, on a saturated machine. The lab's lookups follow a Zipf distribution over the apps that change.

| Agents, rows | Changes/s | Load | Stale among the empty answers |
| --- | --- | --- | --- |
| 12, 60,000 | 5,000 | `--new-ids` | 2 of 110,689 (0.002%) |
| 8, 100,000 | 20,000 | `--new-ids` | 13 of 122,219 (0.011%) |
| 8, 100,000 | 20,000 | Default | 10 of 90,122 (0.011%) |

By reasoning, 10,000 owners at 20,000 changes/s have fewer: a change meets a gap only if its own owner's previous one is late, and each owner writes far less. Even if every removal
met a gap of 300 ms, the list would hold 3,000 apps, below its bound. What grows with the fleet is another cause, which was not measured: while any one owner is masked, as when it returns or joins with rows,
every empty answer is stale. That is required, since the node cannot know which apps the missing rows have.

**Tests.** `steady_writes_keep_tables_incomplete.py`, which fails without the fix, `tests/table/gaps.rs`, the tests in `replicas/gaps.rs`, and
`kill_after_any_store_of_a_removal_in_a_gap_leaves_no_fresh_empty_answer`. Three tests that [had been loosened](../../measurements/checks-0.3.0.md) require a fresh
empty answer again. The fourth, `kill_forgets_shown_delete.py`, deletes an app's last route behind a lost update, so its stale answer is right.
