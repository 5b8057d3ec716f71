# K501: a restarted original undoes the stop of its removed replacement

**Found by** a model that tested removals and replacements.

**Symptom.** A server is cut off and replaced. Its agent restarts and changes a row. The replacement stops that row later, dies and is removed. After the heal all servers route to the instance.

**Cause.** A removal unroutes only rows below the end of the purged versions. The restart's epoch lies above that end, although the stop is later by the clocks.

**Test.** `tests/faults/restarted_original_undoes_stop_of_removed_replacement.py`.
