# After an owner's restart, its stops waited for an earlier bulk write

**Found by** a model that checked a record of clients' requests.

**Symptom.** An owner committed 20 MB, restarted before that had left, and stopped an instance. Peers routed to it for 20 s.

**Cause.** A replica enters an epoch only with all earlier versions, and dropped that epoch's transactions until then.

**What failed.** The first fix withdrew the rows that such a transaction stops, and dropped the rest. A model that attacked it got three wrong fresh answers: the stops of a
transaction without its starts, the old route of a row that had moved to another app or address, and a stopped row that only the merge brought.

**Fix.** The transaction is held, and applied whole when the replica enters the epoch (`replicas/later_epochs.rs`). If that takes over 1.5 s and the transaction may end a route, the owner is masked
until it has confirmed the replica again. Only a transaction that consists of stops of known rows still withdraws them at once, since that is all of it.
The variant with a reboot has [its own fix](../recovery/k12-rebooted-host-stays-routed.md).

**Rejected, by reasoning.** Masking at once would make ordinary restarts flap: a transaction can overtake the announcement of its epoch. Applying it in the earlier epoch would
mix two histories in a replica that may turn out to be ahead of its owner.

**Cost.** Up to 16 MiB. Behind a slow merge, the owner's other routes are last known. Listings show a withdrawn row as unroutable, and its new state only after the merge.

**What remains.** A stop that shares its transaction with other changes can be 1.5 s late.

**Tests.** The simulator's `regressions/later_epochs.rs`, and the scripts of K35 in `tests/faults`. `change_after_owner_restart_waits_for_bulk_write.py` and
`transaction_of_later_epoch_is_visible_in_part.py` fail with only the first fix.
The simulator's checker of healthy routes now accepts a withdrawn row if a client has stopped it in a later write.
The masking was [later narrowed](k190-held-transaction-masks-owner.md), and [successors](k192-held-move-of-starting-row.md#successors) then removed the wait and the 1.5 s.
