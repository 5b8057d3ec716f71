# The simulator's oracle for forked histories

**Problem.** The checkers compared revisions by their order of submission. That order means nothing once two processes of a name
write without knowing of each other, so they skipped all order checks after a duplicate name, and P2 and P6 after a disk loss
with a clock behind. Those are the cases that writer ids are for.

## Options

| Option | Result |
| --- | --- |
| Read the protocol's dots and writer records | Rejected: a wrong base would be wrong in the oracle too |
| Attach the known writes to each packet, as the abstract model does | Rejected: it needs to decode messages, and a fetch moves only a part of a state |
| Call two writes concurrent if the second one's host did not show the first | Unsound. A host cannot show a tombstone of a row that it lacks, and a base also covers the versions in its gaps |
| Two bounds: certain knowledge from acknowledgments, shown rows and disks, and possible knowledge from uncut paths | Chosen. Each check uses the bound that cannot raise a false alarm |

Between the bounds, as for a start from a backup inside a connected fleet, both a conflict and its absence pass.

Run against the protocol of 0.3.0, the oracle failed 29 scripted tests that had passed, among them rows that a concurrent
delete had dropped, and stops that a removal had undone.

## Snapshots

`Node` owns mapped memory and cannot be cloned. Recording one node's inputs would also need a copy of its first table and of every
answer of the network. Replaying the whole simulation needs only the actions, takes 60 lines, and checks itself by the hash of all packets.
A restore costs as much as the run up to its snapshot.

## What it found

| Seed or test | Cause | Fix |
| --- | --- | --- |
| 188 | At a heal, a removal from the other side hid the rows of a live owner until that had revoked it. Lookups got fresh empty answers | A removal hides rows of a live name only once a new data directory has accepted it |
| 1067 | A large transaction that never found space was dropped, and its owner counted as partly applied for good | The mark needs an applied slice |
| 1375 | A change of region counted as missing rows, which masked the owner for a round trip | The rows move first |
| `stop_that_did_not_fit_in_the_table_of_its_owner_survives_the_loss_of_the_disk` | The owner rewrote its own withdrawn rows only after a peer's report | It does so at its start |
| `verdicts_reach_every_node_whatever_the_disk_does` | Peers kept fetching the version of an abandoned log write, and a start waited 8 s for it | A holder reports no gap that a later writer has skipped |
| `recovery_that_loses_six_queries_ends_in_twenty_seconds` | Only anti-entropy repeated a lost recovery query | The owner repeats it |
| 51 | A reverted process ignored the higher link records of its abandoned run, so two copies of one memory both kept the name | It takes a new incarnation |
| 773 | A hub waited 1.5 s for the fetch that it had sent to the other hub, which was paused | A fetch skips a neighbor in the region after one missed hello, and uses the own link. A scripted repair fell from 1.5 to 1.9 s to 0.4 to 0.9 s; skipping alone gave 1.1 to 2.1 s |
| 5899, with `revert,running-copy` | Both histories ended at the same version. The owner merged a peer's state, which dropped its new rows, and noticed no collision | A merge that drops own rows without a new dot is one |

The seeds are those of the commit that added the oracle.

## Still failing

These were run at a225dc2d or earlier, without the detection of suspensions in the heartbeats. The first two rows pass since; [later seeds](../measurements/seeds-0.4.0.md) have the current failures.

| Seeds | Violation |
| --- | --- |
| 1677, 1777, 2513, 3074, 4035 | P7, in fleets with a suspended or reverted host. Not traced |
| 4072, 4574; 112321 with the seven older kinds | P6: a confirmed replica merges a writer of a new boot before that boot's link record, and keeps routing the old boot's rows. In the first two the replica was reverted |
| 111365, 116503, with the seven older kinds | A healthy owner is unrouted or masked. In the first, an ended process's record has a higher sequence |
| 3831, with `revert,running-copy` | Two copies of one memory take their connection for one to themselves, and neither exits |

`stops_beyond_the_link_capacity_cause_no_congestion_collapse` still depends on its seed: of 16, one dropped 282,000 packets, one 122,000,
and the others 61,000 to 89,000. No fix was tried.
