# A restart behind a gap dropped all routes of an owner

**Found by** two models that tested storage and request histories of 26a8a18.

**Symptom.** An agent that lacked a bulk write, and held over 1,000 later deletes, lost all rows of that owner in a plain restart.

**Cause.** A replica with a gap was encoded whole at each commit. To bound that work, one with over 1,000 tombstones and ranges was not saved.

**Fix.** A transaction behind a gap appends only its versions and deletes to the owner's [journal](k28-kill-drops-owner.md). The journal
is rewritten when the gap closes, at a merge, or when most of it is superseded. The limit is gone. Only removing the limit would have
encoded up to 300,000 tombstones for each live change.

**Cost.** Tombstones take table space until the gap closes: about 10 bytes and the id each.

**Tests.** `restart_behind_a_gap_remembers_every_delete`, `restart_behind_a_gap_drops_the_owner_from_the_table.py` and
`restart_discards_owner_with_gap_and_deletes.py`.
