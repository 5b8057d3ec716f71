# K390: the waits of a start add up to over 20 s (open)

**Found by** a model, with simulator seed 250000776.

**Symptom.** A server rebooted with an empty disk, and had no fresh table 20 s later, although it had a path to a fresh node throughout. Five other servers rebooted meanwhile.

**Cause.** Three steps of the start each waited for another process.

| Step | Waited for | Time |
| --- | --- | --- |
| Name check | The verified death of its predecessor | 11 s |
| Holder check | The answer of a server that had rebooted 0.6 s earlier, and still counted as alive | 6 s |
| Catch-up | The epoch of that server, which was then starting | Over 3 s |

**Why it stays.** No fix was tried. Each wait is bounded, and protects a promise that ranks above availability: no second agent under one name, no lost write, and no
first table without a live owner. The second cannot overlap the first, since a predecessor that still runs can write after any answer. The server gives no fresh answer meanwhile.

**Test.** `start_after_a_reboot_ends_in_twenty_seconds_although_other_servers_reboot_in_turn` is expected to fail. It runs 8 seeds; 10 of 12 failed in a trial.
