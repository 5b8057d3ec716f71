# K350: the removal of a replacement unroutes the live original

**Found by** a model that tested the new removal mechanism (035ab5e, 6523c78), which caused it.

**Symptom.** A server is cut off and replaced. The replacement writes one row, dies and is removed. Seconds after the heal, all rows of the live original give fresh empty answers.

**Cause.** A removal kept only the end of the purged versions. The original lacked the last, and could not tell the replacement's unrelated write from a stop of one of its own rows.

**Fix.** A removal describes what it has purged, in `PurgedChanges`: the hashes of the ids that the copy's last boot has changed, and the end of the versions before those.
A process of another boot that lacks only those changes puts the rows with these ids in doubt, and keeps its other routes. A backup of the same boot is outdated as a whole, as before.
The original also opens an epoch above the removal, or a repetition of it would cover its later writes.

| Rejected, by reasoning | Why |
| --- | --- |
| Exempt a live original | It would route a stop that nodes have seen, as fd8db26 does |
| List only stops and deletes | A copy has no trace of a stop that was followed by a start at another address |
| A Bloom filter of all ids | Unrelated rows would lose their routes by chance |

**Cost.** Up to 330 bytes in a removal, on the wire, and about twice that in `members.json`. One more pass over the owner's rows on the removing agent.

**What remains.** A removal is in every link map and on every disk, so its list is bounded. All rows of the original are still unrouted if the replacement has changed over 64 ids or
replaced all rows, if the removing agent has forgotten the id of a delete, or if a peer purges an incomplete copy of the replacement's changes. They are also unrouted by a later removal of the original itself.

**Tests.** `tests/faults/removal_of_replacement_unroutes_live_original.py`, which failed without the fix, and the simulator's `removal_of_a_replacement_*`.
Of those, `removal_of_a_replacement_with_many_rows_keeps_the_routes_that_it_did_not_change` is expected to fail.
