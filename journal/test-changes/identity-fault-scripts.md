# Fault scripts that changed with writer ids

Open cases that now hold became `fixed` without another change. These changed more.

| Script | Old | New | Reason |
| --- | --- | --- | --- |
| `recovery_drops_rows_after_many_deletes.py --lagging` | A late holder's row is routed after 33,000 deletes | It is routed after 64 deletes. After 33,000 it is listed everywhere, and routed once it is written again | **Less strict.** Every replica keeps 64 tombstones, where only the owner kept 150,000. See [the design](../design/identity.md) |
| The same with `--lagging --excess` | Open: the row is routed after 330,000 deletes | Deleted | It is a documented conflict. The case with `--rewrite` stays |
| `removal_after_handover_routes_deleted_instance.py` | The setup waits until the row is gone | Until it is unrouted | A delete and a concurrent write are a conflict. The verdict is unchanged |
| `outdated_removal_reverts_drain_of_restored_server.py` | The server returns with the drain state of its backup, and keeps it | It recovers the later state, and keeps that | A removal deletes nothing, so P1 applies |
| `paused_peer_restores_rows_removed_after_reboot.py` | Open: no route and no row | No route, and at most a conflict | The removal has seen no version, so the row may be later than it |
