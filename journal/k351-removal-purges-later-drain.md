# K351: a removal purges a later drain

**Found by** a model that tested the new removal mechanism (035ab5e, 6523c78), which caused it.

**Symptom.** A server is removed across a cut, is drained, and loses its disk. After the heal it starts undrained, although a peer held the drain.

**Cause,** from reading the code. A holder compares only row versions with the removal, and a drain takes none. Neither does an unchanged `running` row.

**Open.** No fix was built. It needs a drain sequence in `Removal`, and a version for the unchanged row. Folding the sequence into `coverage_end` would bring back K340.

**Test.** `tests/faults/removal_purges_later_drain.py`, expected to fail.
