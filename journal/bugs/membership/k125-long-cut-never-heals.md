# A long cut never healed after restarts with the seed down

**Found by** a model that checked records of requests against the promises.

**Symptom.** Two regions were cut for over twice `retention`, the only seed was down, and every agent restarted. Two minutes after the
heal they were still two fleets, both fresh.

**Cause.** The addresses of purged members were only in memory. Stored addresses that belonged to no member were dropped one retention
period after a start.

**Fix.** `members.json` also has the purged addresses, and the other stored ones join them instead of being dropped. An address leaves
that list when a member has it again or is removed. They are a field of their own, because a start waits for half of the other addresses.

**Cost.** Hubs dial a server that was retired without `member remove` until 64 later ones have replaced it, at most once in 5 s each.

**Tests.** `cut_heals_without_a_seed_after_both_sides_have_purged_each_other_and_restarted`, and
`tests/faults/membership/cut_longer_than_retention_never_heals_after_restarts.py`.
