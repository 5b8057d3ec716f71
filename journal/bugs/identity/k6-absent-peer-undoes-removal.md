# An agent that was down undid a removal

**Found by** a model that tested the runbook's procedures.

**Symptom.** While one agent was down, an owner stopped an instance, was removed, and joined again with an empty disk. When the absent
agent started, the purged rows returned everywhere, and the stopped instance was routed.

**Cause.** A removal was only a flag on the latest link record, which the new process replaced. The absent agent's copy then looked
like rows that the owner's disk had lost, and the owner recovered them.

**Fix.** The marker names the end of the versions that its holders purged. A process that starts under the name raises its tombstone
floor to it, which the log keeps. Recovery already drops unknown rows below that floor, and the absent agent then drops them too.

A marker can be outdated: one side of a cut may remove a server that runs on the other. So during the start the floor applies only once a
peer turns up that holds nothing later than the marker. It applies to all from the first epoch on.

**Rejected, by reasoning.** A floor at the new epoch would drop writes that were acknowledged across a cut after the removal. A floor
after a purge by retention would drop the rows of an owner that was only cut off.

**Cost.** A field in the wire protocol.

**Second fix.** A model that tested the fix lost the marker in two ways. A restart of all agents forgot it, so `members.json` now
[has the markers](../recovery/k13-start-without-quorum.md). A second loss of the new server's disk took the floor with it. So each process under the name
repeats the end of the purged versions in its link map entry, and a returning peer that holds nothing later purges its copy.
`removed_rows_return_after_marker_is_lost.py` and `cold_starts.rs` in the simulator show both.

**What remains.** The marker ends twice `retention` after the death, and the repeated end is only in memory. If a peer has been down with its table
since before the removal, and both the log's floor and those are gone, the rows return. So they can if the name starts in the same moment as all other agents.
`removal_survives_a_second_loss_of_the_disk_during_a_restart_of_all_nodes` is expected to fail.

**Tests.** `peer_that_missed_a_removal_brings_no_row_back`, and `tests/faults/identity/removed_server_rows_return_from_absent_peer.py`. The
simulator's checkers now let a row vanish if a removal has purged it and its owner's disk has lost it.

**Third fix.** Every disk now keeps [the removal](k146-outdated-removal-marker.md#one-value-for-each-removal), also after the name has returned and after the member has left the link map.
That test now passes, as does `removal_outlasts_the_retention_period_and_a_rolling_restart`. It costs about 300 bytes of `members.json` for each of the last 1,024 removals.
A peer that had only paused kept its copy, since it presumed the name alive. `paused_peer_returns_no_row_to_a_replacement_that_has_lost_its_disk_too` shows that.
