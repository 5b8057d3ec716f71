# K711: a resumed peer refused the start of a rebooted server

**Found by** simulator seed 7027971, and not run on real agents.

**Cause.** A start is refused if, 12 s after the first report of its name, a peer has a heartbeat of that name under 2 s old. A peer that was suspended with its clock since
before the reboot has one of the ended process. It learns of the lost time only from a process that it knew before, and all of those had died.

| Option | Result |
| --- | --- |
| The start requires two such reports, over 2 s apart | Not built. Two peers that resume one after the other still refuse it |
| The peer reports only a heartbeat from after the opening of its link to the start | Chosen. A link outlasts no suspension of over 5 s, so that heartbeat is under 7 s old, and of a process that has outlived the first report |

**Test.** `resumed_host_does_not_refuse_the_start_of_a_rebooted_server` fails without the fix.
