# After an owner's restart, its stops waited for an earlier bulk write

**Found by** a model that checked a record of clients' requests.

**Symptom.** An owner committed 20 MB, restarted before that had left, and stopped an instance. Peers routed to it for 20 s.

**Cause.** A replica enters an epoch only with all earlier versions, and dropped that epoch's transactions until then.

**Fix.** The stops and deletes of such a transaction withdraw their rows at once, like those of a transaction that does not fit.
The variant with a reboot has [its own fix](k12-rebooted-host-stays-routed.md).

Masking the owner at once was rejected: a transaction can overtake the announcement of its epoch, so ordinary restarts would flap.

**Cost.** One pass over the transaction. Listings show the row as unroutable, and its new state only after the merge.

**Tests.** `stop_after_a_restart_does_not_wait_for_an_earlier_write`, and `stop_after_owner_restart_waits_for_bulk_write.py`, also with `--reboot`.
The simulator's checker of healthy routes now accepts a withdrawn row if a client has stopped it in a later write.
