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

## Ages from peers

Both fixes of [K18](k18-replaced-server-undoes-stops.md) widened this bug, as models that tested them reported. A lost write won with the table intact if the clock was behind by
less than the lost run's length, if the lost run's clock had been slightly ahead, or if a forward step moved the table's lifetime over the lost epoch.

**Cause.** By wall clocks alone, a lost run looks like a concurrent one on another host.

**Fix.** A peer's last reply of a recovery says for how long, by its monotonic clock, its replica has gained no version. If that exceeds the table's age, also monotonic,
the whole history is earlier than every local write. If its versions or times reach the local ones nevertheless, the owner restates those. With correct clocks nothing moves.

| Option | Why not |
| --- | --- |
| Let local writes win over any history of the same boot | Containers of one host share a boot ID, and a replacement there would lose its later stops with correct clocks |
| Restate before every recovery of an earlier history | Each disk loss would rewrite all local rows |

**Cost.** A few bytes in that reply, and one more epoch if a clock was wrong.

**What remains.** Without the table, or for runs that overlap, the two histories of the table above apply. A peer that has restarted, or has only since fetched the lost
writes, reports too low an age; saving and forwarding ages would narrow that and is not built. A drain state has no age, so only the clocks order it.

**Tests.** The simulator's `regressions::wrong_clocks`.
