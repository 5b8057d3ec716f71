# K350: the removal of a replacement unroutes the live original

**Found by** a model that tested the new removal mechanism (035ab5e, 6523c78), which caused it.

**Symptom.** A server is cut off and replaced. The replacement writes one row, dies and is removed. Seconds after the heal, all rows of the live original give fresh empty answers.

**Cause,** from reading the code. `has_outdated_rows` takes the lack of the replacement's last version for an outdated backup.

**Open.** No fix was built. `version_end` cannot tell the replacement's unrelated write from a stop of one of the original's rows. Exempting a live original would route
a stop that nodes have seen, as fd8db26 does. A fix needs the removal to keep the purged stops and deletes.

**Test.** `tests/faults/removal_of_replacement_unroutes_live_original.py`, expected to fail.
