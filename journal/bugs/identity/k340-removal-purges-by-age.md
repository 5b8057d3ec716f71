# K340 to K342: a removal purged copies by their estimated age

**Found by** a model that tested [the new removals](k146-outdated-removal-marker.md#one-value-for-each-removal). K340 and K341 were regressions of that change.

| Id | Symptom | Cause |
| --- | --- | --- |
| K340 | A removal purged writes that were acknowledged after it, also those of the name's replacement | An age omits the time that its message waits, as in a paused agent's socket. The removal was dated too late, so later copies counted as older |
| K341 | After a removal across a cut, all peers purged a live server for up to 0.3 s, with fresh empty answers | An owner whose first write the remover had missed counted as a replacement. A restarted peer then extended the removal to the live rows, by their age |
| K342 | A peer that was suspended during a removal after a reboot restored the removed rows | The removal names no version, as in [K147](k147-removal-lost-at-restart.md), and the peer dated its copy at its resumption |

**Fix of K340 and K341.** Ages are deleted, from the wire too. A removal purges only the copies whose epoch and versions it names, and no peer raises that end.

| Rejected, by reasoning | Why |
| --- | --- |
| An upper bound on the age, from the round trip of a request | A suspended host's monotonic clock stands still, and clocks drift over the weeks that a removal is kept. The bound would still be too low |
| Cover every epoch below the replacement's first | The original can acknowledge writes in such an epoch across a cut, after the removal |
| Store each member's epoch in `members.json`, and cover that | The same: an epoch does not end at a removal |

**Cost.** K147 is open as before its second fix, and K342 stays open with it. A removal is revoked, and must be repeated, whenever a peer has versions that the remover lacked.
Without a clock, such a copy cannot be told from one that was written after the removal, and keeping it is the lesser harm.

**Tests.** `old_removal_purges_rows_of_replacement.py`, `paused_peer_makes_removal_purge_later_write.py` and `removal_across_cut_unroutes_live_server.py` fail with ages.
`paused_peer_restores_rows_removed_after_reboot.py` is expected to fail. So is the part of `removal_covers_earlier_writes_and_records_that_a_cut_has_hidden` with a write,
now `removal_covers_earlier_writes_that_a_cut_has_hidden`. `repeated_removal_covers_writes_that_a_cut_had_hidden` shows the remedy.
