# K213: one peer that had missed a removal, or the return after it, decided for the fleet

**Found by** a model that checked histories of clients' requests.

| Symptom | Cause | Script |
| --- | --- | --- |
| A peer that had paused restored a removed server's stopped instance | It purged its copy only if it counted the name as dead | `paused_peer_restores_rows_of_removed_server.py` |
| A name that joined through a peer without the removal undid a stop | Its record replaced the removal everywhere | `removal_is_lost_when_name_joins_through_lagging_peer.py` |
| A server that had returned lost its disk, got the outdated removal, and deleted the rows that its peers held | It ignored their later epoch, which had no writes | `outdated_removal_drops_rows_of_returned_server.py` |

**Fix.** [One value for each removal](k146-outdated-removal-marker.md#one-value-for-each-removal) made all three scripts hold, but the last only by a race:
`name_that_joins_through_a_peer_with_an_outdated_removal_recovers_its_rows` still failed in the simulator. Each holder's answer now has the removal, so the
quorum delivers it before the first epoch. The owner also tests a holder's copy by the same rule as every peer, which includes the epoch.

**Cost.** A field in the holder's answer.

**What remains.** From the code: a name that has recovered a lagging peer's copy before any answer has the removal returns with those rows, as from its own disk. That is [K360](k360-removed-rows-from-nearer-peer.md).
