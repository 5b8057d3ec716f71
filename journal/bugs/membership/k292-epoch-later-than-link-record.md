# K292: an epoch that was later than the link record counted as an earlier boot

**Found by** a model, with the simulator's `duplicate-name,clock-step-with-disk-loss` faults (seed 249046861). It was not run on real agents.

**Symptom.** A node returned from a pause, and gave fresh answers without the rows of a live server that had rebooted meanwhile.

**Cause.** It held the record of an unfinished start with the clock ahead, which outranked the next boot's records, and then fetched that boot's epoch.
A record and an epoch of different boots counted as a reboot, with no running instance. [K163](../recovery/k163-old-record-with-clock-ahead.md) doubts that only if the record arrives last.

**Fix.** A record that arrived while the replica had its boot proves no reboot, since any other boot is then the later one. The table is incomplete until the owner supersedes the record or dies.

**Cost.** One flag for each member, which a restart of the agent does not keep.

**Test.** `epoch_of_a_later_boot_than_the_link_record_causes_no_fresh_empty_answer`.
