# K501: a restarted original undoes the stop of its removed replacement

**Found by** a model that tested removals and replacements.

**Symptom.** A server is cut off and replaced. Its agent restarts and changes a row. The replacement stops that row later, dies and is removed. After the heal all servers route to the instance.

**Cause.** A removal unroutes only rows below the end of the purged versions. The restart's epoch lies above that end, although the stop is later by the clocks.

**Open.** No repair was built. A removal has no time of the last purged write, which would order the two.

| Rejected, by reasoning | Why |
| --- | --- |
| Unroute all rows of a process that lacks the last purged version | A server that starts with an empty disk during a cut lacks it too. If the other side removes the name, the heal would end all its healthy routes |
| Unroute the epochs that began before `issued_at_us` | The same, whenever the removal follows that start |

The remaining design adds the time of the last purged write or delete to `Removal`, and unroutes the rows that were written before it. That changes the wire and `members.json`.

**Test.** `tests/faults/identity/restarted_original_undoes_stop_of_removed_replacement.py`.
