# Any watch made a large heal stall the agent

**Found by** a model that tested the programs with large tables.

**Symptom.** Owners of 7.75 million unchanged rows returned from a cut. An agent with one watch, of an unrelated app, took 2.6 to 2.9 s
for a write of one row.

**Cause.** Watchers get a returning owner's rows again. The protocol thread visited the rows of all returning owners in one step.

**Fix.** Those owners wait in a set, and each iteration takes owners until it has visited 50,000 rows. It copies an owner's rows when
it takes it, after all earlier changes are in the feed, so no version goes backward. Changes and `member` lines do not wait, and the
stream stays `incomplete` until the set is empty.

**Rejected, by reasoning.** Resetting all watchers above a row count is simpler, but would reset those of unrelated apps at each large heal.

**Cost.** Watchers get the last rows no sooner than before, and other work now runs in between.

**Test.** `tests/faults/capacity/heal_stalls_agents_with_a_watch.py`.
