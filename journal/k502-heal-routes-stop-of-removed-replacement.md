# K502: a heal briefly routes the stop of a removed replacement

**Found by** a model that tested removals and replacements.

**Symptom.** A server is cut off and replaced. The replacement stops or deletes a row, dies and is removed. At the heal, servers that have shown the stop give the instance as a fresh route for 3 s.

**Cause.** The original revokes the removal at once, but unroutes its outdated rows only with its next epoch, which waits for `DUPLICATE_WAIT`.

**Test.** `tests/faults/heal_briefly_routes_stop_of_removed_replacement.py`.
