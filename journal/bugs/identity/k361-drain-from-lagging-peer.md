# K361: a new host inherited a removed server's drain and mutes

**Found by** a model that checked histories of clients' requests.

**Symptom.** A drained server with a mute is removed while some peers are cut off. A new host starts under its name among those, and is drained and has that mute.

**Cause.** The start recovered both from a peer that lacked the removal, and revoked the removal when it came.

**Earlier attempt, with epochs.** A start remembered its disk's drain and mutes, and returned to them when a removal covered the adopted ones. That failed if the removal
came after the first epoch, or if the clocks did not put the mutes over 1 s before it.

**Fix.** The drain and the mutes are entries of a writer, and a removal hides them with its rows. The fix of [K360](k360-removed-rows-from-nearer-peer.md) accepts a late one.
A drain or mute that a client repeats on the new host takes a version, and stays.

**Tests.** `replacement_keeps_mutes_after_start_through_lagging_peers.py` failed without the fix. `replacement_inherits_drain_from_lagging_peer.py` has the original race.
