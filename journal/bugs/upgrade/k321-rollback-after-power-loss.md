# K321: a server that had lost power could not follow a rollback

Obsolete: release 0.4.0 has no rollback.

**Found by** a model that tested the fix of [K282](k282-rollback-undoes-stops.md).

**Symptom.** `downgrade-log` refused a log that ended in zeros. The agent could not rewrite it either, since no peer spoke its protocol any more.

**Cause.** The command accepted only a file that ends within a frame, but a power loss can also leave an invalid tail.

**Fix.** It drops an invalid tail if the host has rebooted since the log's epoch, says so, and keeps the original. Accepting every such tail was rejected:
without a reboot no power loss explains it, and the table still has the acknowledged writes that it may hide.

**Cost.** A tail that was damaged for another cause before a reboot is dropped too. The rollback has then already discarded its other copies.

**Tests.** `rollback_is_refused_after_power_loss.py` fails without the fix. `rollback_support.py` now runs the command with the server's boot ID.
`damaged_log_is_not_downgraded` and `invalid_tail_is_the_only_damage_that_is_dropped_after_a_reboot` cover the refusals.

The same model saw that `verify --all` of the earlier releases reports "Inconsistent" while a mute exists. Those programs cannot change, so the runbook says it.
