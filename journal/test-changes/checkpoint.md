# Test changes for the checkpoint

| Test | Old | New | Reason |
| --- | --- | --- | --- |
| `stop_is_undone_after_disk_loss_and_peer_reboots.py` | `open` | `fixed`; the script is unchanged | K27 |
| `rows_recovered_onto_a_stalled_disk_survive_the_loss_of_all_tables` | Expected failure | Must pass | K89 |
| `dead_owner_rows_are_not_listed.py` | | A further case, `--clean`. The others are unchanged | K87 |
| The simulator's `Action::DeleteTable`, and the repetition of each scenario with deleted tables | Delete the table | Also delete the checkpoint | Their scenarios need a node without replicas. With the checkpoint, three of `disks` did not reach their setup. Random restarts use `DeleteOnlyTable`, and `Reboot` keeps the checkpoint |
| The simulator's upper bound on what a host knows | A disk holds writes of its own name | Of all names | A checkpoint can carry a write to a later one, which then is no conflict. A write in another host's backup can also return after a convergence |
| The simulator's test for a clone that has joined | Its disk has a pending write | Its log has one | Every start writes the checkpoint |
| The two `removal_by_a_node_without_a_copy` tests | The nodes reboot | They also lose their checkpoints | Otherwise the remover has a copy. The assertions are unchanged |
| `late_holder_drops_mutes.py` | Two peers lose their tables | They also lose their checkpoints | Otherwise the paused peer is not the last holder. The verdict is unchanged |
