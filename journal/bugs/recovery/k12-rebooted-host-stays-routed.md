# A rebooted host's instances stayed routed during its recovery

**Found by** a model that checked a record of clients' requests.

**Symptom.** After a reboot of 3 s with an empty disk, peers routed to the ended instances for the 24 s that the recovery took.

**Cause.** The new process's heartbeats kept the member alive, and only its epoch, which follows the recovery, told of the reboot.

**Fix.** A replica whose epoch has another boot ID than the owner's link record hides its rows and counts as incomplete. The
[wait for the predecessor's death](../identity/k11-copied-configuration.md) is not enough, since peers see a death at different times.
An ordinary restart keeps the boot ID, so it costs nothing.

**Tests.** `reboot_unroutes_the_rows_before_the_merge_although_no_death_was_seen` and `rebooted_host_stays_routed_during_recovery.py`.
