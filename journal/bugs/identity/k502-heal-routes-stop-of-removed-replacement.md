# K502: a heal briefly routes the stop of a removed replacement

**Found by** a model that tested removals and replacements.

**Symptom.** A server is cut off and replaced. The replacement stops or deletes a row, dies and is removed. At the heal, servers that have shown the stop give the instance as a fresh route for 3 s.

**Cause.** The original revokes the removal at once, but unroutes its outdated rows only with its next epoch, which waits for `DUPLICATE_WAIT`.

**Open.** No repair was built.

| Rejected, by reasoning | Why |
| --- | --- |
| Open the epoch without `DUPLICATE_WAIT` | In that wait, a live replacement or a peer that has missed the removal can supply the purged versions, which keeps the original's healthy routes. Peers could also still fetch the rows before the epoch |
| Raise the minimum routable version at once, as a start does | It ends the same healthy routes, and changes an epoch that peers already hold |

The remaining design is that peers mask a returned owner whose copy lacks the removal's last version, until its minimum routable version is above that.

**Test.** `tests/faults/identity/heal_briefly_routes_stop_of_removed_replacement.py`.
