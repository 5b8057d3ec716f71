# The masked count omitted a recovering owner

**Found by** a model that tested the operator's tools.

**Symptom.** While an owner recovered from an old disk, `zroute members` listed it as masked. `status` and `zroute_masked_members` gave 0, so no alert could fire.

**Cause.** The count had its own list of the reasons that mean masked, and lacked one.

**Fix.** It counts every reason but death, a mute and a drain, so a new reason cannot be left out. It costs nothing.

**Test.** `masked_count_omits_recovering_owner.py`, which fails without the fix.
