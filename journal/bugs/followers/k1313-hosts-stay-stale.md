# K1313: an unrelated conflict made a follower's wildcards stale for good

**Found by** a model that tested the fix of [K1160](../api/k1160-conflict-during-gap.md).

**Symptom.** After a lost change and a conflict of 1 s between two other servers, all wildcards and unknown hosts got 503.

**Cause.** Once an owner had added any host during its gap, any later conflict marked the index as incomplete until the gap closed. A lost change keeps that gap open on a follower (K1272).

**Fix.** Only a conflict that begins while the index adds that owner's hosts counts, and only until it ends.

**Cost.** The writer keeps the keys of those conflicts. One that the owner itself begins during such a gap still makes the wildcards stale while it lasts.

**Tests.** `follower_hosts_stay_stale_after_lost_change.py`, `open_gap_makes_no_answer_stale_for_a_conflict_of_other_owners_or_one_that_has_ended`.
