# K470: the key history kept healthy servers out

**Found by** a model that tested the attempt at [K304](../identity/k304-foreign-disk-during-cut.md). No release had this bug.

**Symptom.** A server of the cluster, with the correct key, never became ready. It waited for a peer that knew a key in its `key-history.json`, and none did.

| Trigger | Cause | Test |
| --- | --- | --- |
| One start with a wrong key on an empty disk, with a table or `bootstrap` | That start stored the unproven key and created the log | `corrected_key_file_never_joins.py` |
| A backup from before a rotation is restored after a rollback and an upgrade | The rollback deleted the history on every server | `backup_from_before_rotation_never_joins_after_rollback.py` |
| The only disk left has missed a rotation | The wait ignored `bootstrap`, and the waiting node answered no digest | `survivor_of_missed_rotation_never_starts.py` |

**Fix.** The key history is reverted. `server_that_missed_a_key_rotation_stays_out.py` remains as a test.

**Cost.** K304 is open in full again.
