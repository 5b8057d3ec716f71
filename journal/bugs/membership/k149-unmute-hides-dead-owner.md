# An unmute just after the death of an owner hid its rows

**Found by** a model that tested the fixes of the start.

**Symptom.** One server listed none of the owner's rows until it returned. [K37's fix](../recovery/k37-undrain-overtakes-correction.md) had caused it.

**Cause.** The unmute marked the replica as possibly behind what the node had shown. That hides listings too, and only the owner's answer ends it.

**Fix.** An unmute waits like an undrain: it hides only the routes. The table keeps that state.

**Test.** `unmute_hides_rows_of_dying_owner.py`, which failed without the fix.
