# K1221: a follower was stale for up to 150 ms after its upstream had masked an owner

**Found by** a model that tested the fix of K1020, which caused it. No release has it.

**Symptom.** All of its answers were stale, while the upstream's stayed fresh.

**Cause.** A pong expires at a missing stop's deadline, which can be 100 ms after the mask. The next ping came up to 250 ms later.

**Fix.** The upstream remembers the pings whose pongs were valid for under 2 s, and answers them again when the table's expiry rises, after the mask's frame. Followers of 0.4.0 gain that too.

**What remains.** A path on which that frame takes over 100 ms still gives stale answers, which are then right.

**Tests.** `follower_turns_stale_before_mask_of_late_stop.py`.
