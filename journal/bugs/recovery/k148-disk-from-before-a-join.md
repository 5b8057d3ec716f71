# A disk from before the other members had joined blocked a cold start

**Found by** a model that tested the fixes of the start.

**Symptom.** Two new servers replaced five while a sixth was down. After a power cut, none of the three became ready.

**Cause.** [Disks are ordered](../membership/k129-outdated-member-count.md) by their records of each other. The sixth had no record of the new servers, so its count applied to them.

**Fix.** A disk without a record of the node is earlier if the node has stored the record that the disk's server had when it last saved, or a later one.

**Tests.** `disk_from_before_a_join_does_not_block_the_new_servers`, which failed without the fix, and `outdated_disk_blocks_new_servers_after_power_cut.py`.
