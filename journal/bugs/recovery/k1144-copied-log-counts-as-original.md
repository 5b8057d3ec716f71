# K1144, K1101, K1050: an outdated log counted as the current one

**Found by** three models, which restored a backup in place, used a file system without birth times, and damaged a frame.

**Symptom.** While the holder of a stop was away, the stopped instance was routed.

**Cause.** Only the birth time of `members.json` marked a disk as old.

**Fix.** A start without a table also distrusts a log of this boot that is corrupt, or whose change time differs from its modification time. The agent keeps the two equal, and a copy that preserves the latter cannot.

A `chown` or `chmod` of the log has the same effect, which is safe: the rows then wait for every member. A copy in place that preserves no times is still missed, as is one of the only member's log. A marker file that is renamed with each write would tell a copy from a `chown`, at a directory update for each write; it was not built.

**Tests.** `restore_in_place_counts_as_original_disk.py`, `backup_without_birth_time_routes_stopped_instance.py` and `corrupt_log_counts_as_current_disk_and_routes_stopped_instance.py`.
