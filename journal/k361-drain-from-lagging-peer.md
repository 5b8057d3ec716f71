# K361: a new host inherited a removed server's drain and mutes

**Found by** a model that checked histories of clients' requests.

**Symptom.** A drained server with a mute is removed while two peers are cut off. A new host starts under its name as the cut ends, and is drained and has that mute.

**Cause.** The start adopted both from a nearer peer's entry, which lacked the removal. The removal then found the drain state equal to the removed one, and kept it.

**Fix of the drain.** A start remembers its disk's drain state, and returns to it when a new removal covers the adopted one. It has no cost.

**Open.** The mutes stay. No fix was tried: the driver may have stored them by then, and a removal names no mute sequence.

**Test.** `tests/faults/replacement_inherits_drain_from_lagging_peer.py --no-mute`, which failed without the fix. Without the option it is expected to fail.
