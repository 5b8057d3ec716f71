# K361: a new host inherited a removed server's drain and mutes

**Found by** a model that checked histories of clients' requests.

**Symptom.** A drained server with a mute is removed while two peers are cut off. A new host starts under its name as the cut ends, and is drained and has that mute.

**Cause.** The start adopted both from a nearer peer's entry, which lacked the removal. The removal then found the drain state equal to the removed one, and kept it.

**Fix of the drain.** A start remembers its disk's drain state, and returns to it when a new removal covers the adopted one. It has no cost.

**Fix of the mutes.** A start remembers its disk's mutes too. Before its first epoch, a replacement returns to them if the adopted ones
[precede the removal](k362-heal-drains-replacement.md). Mutes and unmutes that it has accepted meanwhile stay. It has no further cost.

Reverting when the removal arrives was rejected by reasoning: a lagging peer may send a removal that the server has since revoked.

**What remains.** Since the fix of [K360](k360-removed-rows-from-nearer-peer.md) is reverted, a start that has recovered a lagging peer's copy revokes the removal, and keeps the mutes.
From the code: they also stay if the removal arrives after the first epoch, if the clocks do not put them over 1 s before it, or if the start
stores them with a client's mute and then restarts.

**Test.** `tests/faults/identity/replacement_inherits_drain_from_lagging_peer.py` is expected to fail. With `--no-mute` it holds, and failed without the fix of the drain.
