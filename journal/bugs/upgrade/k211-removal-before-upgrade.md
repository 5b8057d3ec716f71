# K211: a removal on 0.2.0 does not unroute an outdated backup

**Found by** a model that tested the upgrade.

**Symptom.** A server is removed on 0.2.0, and returns after the upgrade from a backup of the same boot. An instance that it had stopped is routed again.

**Cause.** That release purged the stop, and recorded no version of it. It is a case of [K27](../identity/k27-every-copy-destroyed.md).

**Wrong guess.** Every disk and table is as it would be if the backup were current, so the bug first counted as unfixable: a rule would unroute each server that returns from a long cut.
But such a server has its table or its original disk. Only a restored disk is in doubt, and the runbook writes its instances again anyway.

**Fix.** A start from a restored disk, without a table, may find a fleet that has run on and has no record of its name. It then raises the lowest routable version of its rows from
earlier releases, before it shares them. They stay listed, and each is routed after its next write. A backup of 0.2.0 is recognized once its `members.json` is deleted, as the runbook asks.

**Test.** `upgrade_forgets_removal_and_backup_undoes_stop.py` failed without the fix.
