# K350: the removal of a replacement unroutes the live original

**Found by** a model that tested the new removal mechanism (035ab5e, 6523c78), which caused it.

**Symptom.** A server is cut off and replaced. The replacement writes one row, dies and is removed. Seconds after the heal, all rows of the live original give fresh empty answers.

**Cause.** A removal kept only the end of the purged versions. The original lacked the last, and could not tell the replacement's unrelated write from a stop of one of its own rows.

**Failed attempt, reverted.** A removal listed the hashes of up to 64 ids that the copy's last boot had changed, and the end of the versions before those.
A process of another boot that lacked only those changes put the rows with these ids in doubt, and kept its other routes. A model then showed that the list can miss a stop:

| Script in `tests/faults` | Why it failed with the attempt |
| --- | --- |
| `removal_after_handover_routes_deleted_instance.py` | After a handover the earlier versions are a union of two histories. The replacement had the last of them, and lacked a lower delete |
| `removals_on_both_sides_of_cut_undo_stop.py` | The merge keeps the greater removal, whose list then vouched for the ids that the other had purged |
| `second_removal_unroutes_server_with_current_disk.py` | A later removal kept the replacement's end without its ids, and unrouted the rows after all. The script now writes the row again after the heal |

An undone stop is worse than a lost route, so the list is gone. The original still opens an epoch above the removal, or a repetition of it would cover its later writes.

| Rejected, by reasoning | Why |
| --- | --- |
| Exempt a live original | It would route a stop that nodes have seen, as fd8db26 does |
| List only stops and deletes | A copy has no trace of a stop that was followed by a start at another address |
| A Bloom filter of all ids | Unrelated rows would lose their routes by chance |

**Open.** A fix needs the purged ids of every history, merged as a union, in a value that is in every link map and on every disk.

**Tests.** `tests/faults/identity/removal_of_replacement_unroutes_live_original.py` and the simulator's `removal_of_a_replacement_keeps_the_routes_that_it_did_not_change` are expected to fail.
