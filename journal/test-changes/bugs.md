# Test changes for the remaining lost writes and wrong answers

| Test | Change | Reason |
| --- | --- | --- |
| `revert_crosses_no_damaged_lost_or_recovered_part_of_the_history`, `revert_by_actor_ignores_only_a_gap_*` | They compact the log before they damage the history. The assertions are the same | A start now derives a damaged or deleted end of the history from the log, so the earlier setup leaves no gap (K842) |
| `restarted_node_lists_the_rows_of_a_dead_owner` | Three further assertions | Unconfirmed rows count in no answer (K843) |
| `stops/tests.rs`, and callers of `accept_head` | New arguments only | |

## The simulator's checkers

| Exemption | Change |
| --- | --- |
| P1, P2, P6 and conflicts during an open collision | Narrowed from the whole name to the keys that either run has written or monitors |
| `may_be_hidden`, a conflict or a lost drain after a removal | Narrowed from any fork to a later start on a disk without acknowledged writes |
| `may_be_unverified` after a disk fault | Narrowed from any earlier time to a fault that lasted into the previous process's last 20 s. The reasons are still never cleared, which matters only in scripted tests |
| A delete beside a running copy is no seen stop | Narrowed to a row that the host may lack |
| `has_lost_stop` | **Wider:** a concurrent stop may be earlier after any fork, not only after a restore. In seed 30006383 a cut-off node had withdrawn a row for a stop of a lost disk, and the owner stopped a later write. The guarantees let a stop hold against a later `running`. It still needs a withdrawal on some node |
| Unverified rows | **Wider:** also the writes of a run that is restored from a snapshot before the start without a table, since its writer is below that start's threshold (seed 30006119). It still needs a member out of reach |
| P2, a deleted row that returns | **Wider:** like a verdict, the owner's repeat of a withdrawn row may return as a conflict that is stopped or withdrawn, which is K603 (seed 33001174) |

## The audit

`may_be_lost` now counts a holder's checkpoint, if that node has had the write for 10 s without a fault, has kept its disk, and has had neither a disk fault from 60 s before nor a full table.
The mask after a pause and the repeated write have planted violations.
