# K480: a second replacement adopted its predecessor's mutes

**Found by** a model that tested the fix of [K410](../membership/k410-start-overwrites-mutes.md), which caused it.

**Symptom.** A name was removed and replaced a second time while a peer was paused. At that peer's return the running server adopted the removed one's mutes.

**Cause.** The mutes of an entry with any ended removal counted as current, even if the other entry had a later removal.

**Fix.** They also count as removed if the other removal has a higher sequence. It has no cost.

**What remains.** From the code: an agent that has missed the first removal issues the second with the same sequence, and the mutes then return as before.

**Test.** `second_replacement_adopts_removed_mutes.py` fails without the fix.
