# With the clock behind, a lost write beat a newer stop

**Found by** reasoning, and listed as a limit. A model that checked a record of clients' requests wrote the script.

**Symptom.** Behind a cut, an owner started from a backup with its clock behind its previous run. It stopped an instance and then
lost its table. After the heal every server routed to the instance.

**Cause.** The stop got a lower version than the lost write. Only the table records which versions were assigned later.

**Fix.** The owner now [waits for a quorum](k13-start-without-quorum.md), so its epoch is above all that the quorum holds.

**What remains.** The same sequence still undoes the stop if the start was forced, or if no member of the quorum knows the lost epoch.
Recording the later versions in the log was not built, because these two histories leave the same disk, peers and clock:

| First | Second | Then | The later write |
| --- | --- | --- | --- |
| A run with its clock ahead starts the instance | A run from the backup stops it behind a cut | A reboot | The stop |
| A run stops the instance behind a cut, and is backed up | A run from an older backup, with its clock ahead, starts it | The newer backup is restored | The start |

**Test.** `lost_write_beats_newer_write_with_clock_behind.py`, which now sends the stop as soon as the owner is ready, and heals the
cut first if that needs it. With `--last-survivor` it shows what remains.
