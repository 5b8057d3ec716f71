# K705: a restored parent confirmed a dead server

**Found by** simulator seed 9102758 with `--extra-faults revert,running-copy`, and not run on real agents.

**Symptom.** A restarted node routed to a server 15 s after its death.

**Cause.** A parent answers its children's head requests from the answers that it keeps, if they are recent enough on its own clock. After a restore, that clock shows the answers of the snapshot
as seconds old. The child presumed the server alive by the parent's claimed heartbeat, which is allowed, and took the kept answer as its confirmation.

The first guess was that the parent passes on the heartbeats of its snapshot as proven. It does not.

**Fix.** A kept answer serves only a child whose link is older, and none from before a detected suspension does. No link survives a restore, so this needs neither the hypervisor's counter
nor a witness. Dropping the answers when a suspension is detected would not do: a restarted child is no witness.

**Test.** `answer_from_a_snapshot_of_a_hub_confirms_no_dead_server` fails without the fix.
