# K1055: a `starting` row of 0.3.0 counted as passing

**Found by** a model that tested the upgrade from 0.3.0.

**Symptom.** `explain` reported a passing check, and the row's promotion was routed unchecked.

**Cause.** Release 0.3.0 stored no result for such a row, and no result means a pass.

**Fix.** `Health::decode_stored` takes a `starting` row of the legacy writer for pending. Its first result is stored as a verdict, which gives it a new writer.

**Tests.** `upgrade_reports_unchecked_starting_row_as_passing.py`.
