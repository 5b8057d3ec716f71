# K760: a snapshot of a stopped disk lists older rows of a dead owner

**Symptom.** A server lists an older version of a dead owner's row than it has listed before. The row is not routed.

**Cause.** A clean shutdown [records what the node has shown](../../design/checkpoint.md#listing-a-dead-owner), and the next start invalidates that record. A snapshot of the disk, or a disk that cannot be written, keeps it.

**No design avoids it.** Node N stops cleanly with the disk D, and has shown version 1 of a row of owner O. The peer P has version 1 too, and is then cut off.

| | First execution | Second execution |
| --- | --- | --- |
| During the cut | N starts, and lists O's version 2. Both die | N stays down. O writes nothing, and dies |
| Then | N reboots on a snapshot of D, and the cut ends | N reboots on D, and the cut ends |

N has the same disk and no table in both. P has the same state, since no packet has crossed the cut, and O sends none. So N gives one answer in both:

| Answer | Breaks |
| --- | --- |
| List version 1, as now | P2 in the first execution |
| Name O as missing | The listing in the second. That is [K87](k87-dead-owner-listings-differ.md) after every clean reboot, since any of them can be the second execution while some member is dead |

An unwritable disk gives the same pair, unless N shows nothing until it has invalidated the record. A server with a failed disk would then serve no routes.

**Test.** `snapshot_of_a_stopped_disk_lists_no_older_version_after_a_process_that_only_the_dead_owner_has_met` is the first execution, and is expected to fail.
