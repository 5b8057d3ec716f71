# K27: a stop is undone once the owner's disk and every copy are gone

A model reproduced it on real agents. The case of a removal was fixed first, and that of reboots by [the checkpoint](#the-checkpoint).

**Symptom.** An owner returns from a backup without its table, on the same boot, and all its peers have rebooted or removed it. An instance that every node
had shown as stopped is routed again, and a later row is lost.

**Cause.** The write was on one disk and in the peers' tables, and all of them are gone.

**Fix after a removal.** The removal's marker has the end of the purged versions. An owner whose versions end below it knows that it has lost
changes, and keeps its rows unroutable until they are written again, as after a reboot. That costs the routes of instances that still run, and
`zroute explain` gives a reboot as the reason.

A model that tested the runbook found three ways past that fix:

| Trigger | Cause | Fix |
| --- | --- | --- |
| A restart before the first epoch | The owner had replaced the marker, and stored nothing | Later records repeat the removal's version, and each start compares with it once it has recovered |
| An absent peer returns with a row from before the stop | Only the backup's versions were unroutable | The minimum is the removal's version |
| The backup is restored a second time | Recovery took the rows for routable ones of this boot, and gave them new versions | A version that any history of this boot has unrouted stays so |

**Why no rule helps after reboots.** Every disk and table is then as it would be if the write had never been made. The fleet must answer the same in
both cases, and in the second the instance is running.

| Option | Why not |
| --- | --- |
| Unroute all rows after a start without a table | Every upgrade that changes the table's format would unroute all running instances |
| Sync replicas to disk | It would narrow the case to the loss of several disks, but is a new storage path with a write on every server for each change |

If the owner's host has rebooted too, its rows are unroutable until they are written again, so no stop is undone.

**Test.** `tests/faults/recovery/stop_is_undone_after_disk_loss_and_peer_reboots.py` held only with `--remove` before the checkpoint.
`removed_server_backup_undoes_stop_after_restart.py`, also with `--second-restore`, and `removed_server_recovers_row_from_before_stop.py` failed before the later fixes.

## A paused peer

A model that tested the fix for removals paused the absent peer instead of stopping it. The owner recovered a row from before the stop, and gave it
a routable version, since its minimum routable version applied only to the versions that it held. It now applies to all below it. A lost write of this
boot below a minimum that another host has raised is therefore unroutable until it is written again.
`removed_server_recovers_stopped_row_after_cut.py` fails without this fix.

## The checkpoint

Each node now keeps a [checkpoint](../../design/checkpoint.md) of all owners, which is the second option above. The script holds without `--remove` too.
A change is still lost if all its holders crash within a second of it, before their writes. No design avoids that unless the owner's acknowledgment waits for a second disk.
