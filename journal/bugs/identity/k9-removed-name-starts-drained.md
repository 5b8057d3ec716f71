# A new server with a removed name started drained

**Found by** a model that tested membership.

**Symptom.** A server was drained, stopped and removed. A new host took its name, and none of its instances was routed.

**Cause.** A start adopts the drain state in its predecessor's link record, as it must after a disk loss. It did so for a removal marker too.

**Fix.** A start that finds a marker gives its own disk's drain state a higher sequence. Merely ignoring the marker's would not do, since
peers keep the highest state and report it again. Neighbors now send a joiner its marker for as long as they keep it.

**Cost.** None known.

**Tests.** `server_under_a_removed_name_is_drained_only_if_its_own_disk_says_so`, and
`tests/faults/identity/removed_member_drain_passes_to_new_server.py`.
