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

Both fixes of [K18](../identity/k18-replaced-server-undoes-stops.md) widened this bug, as models that tested them reported. A lost write won with the table intact if the clock was behind by
less than the lost run's length, if the lost run's clock had been slightly ahead, or if a forward step moved the table's lifetime over the lost epoch.

**Cause.** By wall clocks alone, a lost run looks like a concurrent one on another host.

**Fix.** A peer's last reply of a recovery says for how long, by its monotonic clock, its replica has gained no version. If that exceeds the table's age, also monotonic,
the whole history is earlier than every local write. If its versions or times reach the local ones nevertheless, the owner restates those. With correct clocks nothing moves.

| Option | Why not |
| --- | --- |
| Let local writes win over any history of the same boot | Containers of one host share a boot ID, and a replacement there would lose its later stops with correct clocks |
| Restate before every recovery of an earlier history | Each disk loss would rewrite all local rows |

**Cost.** A few bytes in that reply, and one more epoch if a clock was wrong.

**Tests.** The simulator's `regressions::wrong_clocks`.

## Ages outlast restarts and fetches

A peer that had restarted, or had only since fetched the lost writes, reported too low an age. A model reproduced both on real agents, with a clock 8 s ahead.

**Fix.** Each replica's age is saved in the table, on the host's clock, and the last reply of a fetch has the sender's. The saved age has a hash of its versions, because
it is written after the rows. A process that is killed in between leaves a mismatch, and the next one counts from its own start.

**Cost.** One write of 96 bytes to the table for each owner that changes in a step, and up to 5 bytes in a fetch's reply.

**Tests.** `restarted_holder_lets_lost_write_beat_newer_stop.py` fails without the fix, also with `--refetch`. `regressions::wrong_clocks` has both cases, and
`replica_keeps_its_age_unless_it_has_changed_since_the_last_save` the kill.

## What remains

Without a message between two runs, an order that trusts no wall clock needs a lower bound on the age of one write and an upper bound on that of the other. A receiver
has only the lower bound, since a change can wait in a paused process for any time. The upper bound is the age of the writer's own table.

| Case | Status |
| --- | --- |
| The later run's host has rebooted | No design avoids it. Nothing monotonic has survived, so a write with the clock behind equals an earlier write with a correct clock. Rows of the earlier boot are not routed |
| The runs overlap, or the lost writes first reach a peer after the later run's start | No design avoids it: the lower bound is below the upper one in either order |
| One peer had the lost writes before that start, but another applies them later, as after a pause, and answers first | A flooded transaction has age zero at its arrival, equal replicas exchange no ages, and the owner decides on the first reply. It could take the highest age of all holders. Not built. A model found it: `paused_holder_lets_lost_write_beat_newer_stop.py` |
| The earlier run's table returns ([K21](../identity/k21-name-that-moves-back.md)) | The later run's upper bound has ended with its table. Peers could keep one from the owner's heads. Not built |
| The later run's table is deleted without a reboot | The data directory could keep the table's time of creation. A backup from the same boot would restore that too, so it bounds only the backup's own writes. Not built |
| A drain state | It has no age. Not built |

One more design was rejected by reasoning: without a table, date the lost writes by the present wall clock less the peer's age. That repairs a lost run whose clock was ahead.
But a replaced host that returns with its clock behind would then move its older writes above its replacement's stops, which today it does not.
