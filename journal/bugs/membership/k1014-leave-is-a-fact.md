# K1014 and K1073: a server that had left counted as alive for 7 s

**Found by** models that tested 0.4.0.

**Symptom.** For 7 s after a leave, every wait was pending and `verify` failed (K1073). Servers that rebooted in that time kept the leaver in their
stored quorum, and never became ready if half of the fleet had left (K1014).

**Cause.** A leave was an ordinary removal, which takes effect only once the member's heartbeats have expired. The contacts stored the removal at once, but counted
the member, its link and its path until then. A node without a neighbor then corrected the count only for new removals.

**Fix.** The leaver sends each neighbor a final link record, which has no links, with its removal. The failure detector counts such a member as dead at once, and
waits, surveys, quorums and the flooding tree follow from that. The contacts count no removed member, which also covers a leaver of 0.4.0.
The leaver sends no heartbeat that names its deletes, and no longer needs one: the record hides its rows. A script with 5,000 rows behind 5 kB/s did not show that lead
on 0.4.0, where the routes ended after 1.5 s.

| Rejected, by reasoning | Why |
| --- | --- |
| Each wait, survey and count skips members with an active removal | Four rules instead of one. An operator can also remove a server that is only cut off, and a wait must still include that |
| Any active removal is a death | That unroutes such a server on its own side of a cut |
| A record without links as the mark | A stored member has none either |

The mark is the first byte of `unknown_fields`, so the wire version stays. A node of 0.4.0 passes it on, and counts the leaver as before.

The removal can now overtake the deletes. So a node short of space no longer purges a member that has left, since it would refuse those deletes, and
[K1065](../api/k1065-watch-keeps-removed-rows.md) had to be fixed too.

**Tests.** `leave_stalls_waits_and_fails_verify.py`, and `reboot_after_leave_counts_departed_servers.py` with `--pair` and `--peer-down`. All failed without the fix.
