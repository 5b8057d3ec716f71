# K22: a failing disk and a reboot deleted an acknowledged row

Two models found it independently: one tested the write path, and one reproduced the known limits on real agents.

**Symptom.** An update got 507 and stayed in the log. While the disk kept failing, 60 to 80 checks failed in turn. After a reboot on the
same, intact disk no node had the row, in either version.

**Cause.** Each failed write opens an epoch, and each verdict gives that epoch a range of versions. Above 48 ranges the owner closed its
oldest gaps, so peers claimed to have seen the failed version. After the reboot the log's row had that version. Recovery took "seen and
not held" for a delete, and did not request the peers' older row, since the log had seen its version.

**Fix.** Recovery requests the whole state of any peer in another epoch. If the peer holds an earlier write of a key although it has the version of the
owner's write, it never applied that write, and `revert_failed_write` takes the peer's entry. Rows that the failed write added are
dropped and rows that it deleted return, so the write is reverted whole. Gaps also stay open for longer; see [K24](k24-closed-gaps-and-evicted-tombstones.md).

| Option | Why not |
| --- | --- |
| Give writes no versions after a log failure, so that an outage makes one gap | Restarts close the gap too, before a backup is restored |
| Discard the log if a later history includes all its versions | That is every ordinary restore, and it would replace the log's tombstones with a floor, which drops rows that a second holder has |
| Always request the whole state | Tried. A start on a slow link fetched all rows again from a second holder, and took over 20 s |
| Never close a gap | Heads would outgrow their messages |

**Cost.** A recovery across epochs transfers all of the owner's rows, also if the disk lacks one change. It already did if any row had a lease or a check.

**Tests.** `failed_write_in_a_closed_gap_is_reverted_whole`, and in `tests/faults`: `failing_disk_and_reboot_delete_acknowledged_row.py`,
`long_disk_outage_and_reboot_delete_an_acknowledged_row.py`.

The setup of the last script failed in some runs, because the disk was not full. In 7 of 40 trials, ext4 failed the allocation of all free space with
1.4 MB left, and `fill_file_system` then repeated it from offset 0, which allocated nothing. It now continues at the end of the file.
