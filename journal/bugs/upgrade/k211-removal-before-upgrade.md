# K211: a removal on 0.2.0 does not unroute an outdated backup

**Found by** a model that tested the upgrade.

**Symptom.** A server is removed on 0.2.0, and returns after the upgrade from a backup of the same boot. An instance that it had stopped is routed again.

**Cause.** That release purged the stop, and recorded no version of it. It is a case of [K27](../identity/k27-every-copy-destroyed.md).

**Why it is not fixed.** Every disk and table is as it would be if the backup were current. At most a table still has the purged owner's name, which does
not tell a removal from the end of `retention`. By reasoning, a rule on that name would unroute the running instances of each server that returns from a long cut. It was not built.

**Test.** `upgrade_forgets_removal_and_backup_undoes_stop.py` is expected to fail.
