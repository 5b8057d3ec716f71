# K713: a gap in a writer's base put its later writes in conflict

**Found by** simulator seed 10018687, and not run on real agents.

**Cause.** An owner lost its disk, and recovered from peers that had a replacement of all rows but not an earlier bulk write. It then wrote four rows. When the holder of the bulk write returned, all four
became conflicts: the gap was below the last forgotten delete, so it might have held one. But such a delete is before the new writer, and a remembered one causes no conflict either.
The exhaustive model uses the causal order here, and the implementation used the base.

**Fix.** A client's write is in conflict only for a concurrent forgotten delete. A verdict on another writer's row keeps the wider rule, since it must not revive a row that the gap has deleted.

**Test.** `write_supersedes_the_forgotten_deletes_in_a_gap_of_its_base_and_a_verdict_does_not`.
