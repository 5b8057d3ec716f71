# K271: a change is late when most of the receiver's region dies (open)

**Found by** a model, with simulator seed 288, once the 2 s of P3 applied while other processes fail.

**Symptom.** 15 of 23 servers were killed at once, and no link was faulty. A delete 7 ms later reached the two survivors of one region after 1.9 s, and
had not reached the only survivor of another after 2.15 s.

**Cause.** That survivor's uplinks and both of its standby providers were among the dead. It notices that after 0.7 s and one late reply from each provider. It then dials one
random replacement, which is probably dead too, and that dial blocks further ones for 7 s. So its supply waits for the silence timeout of 1.5 s, a handshake and a fetch
between regions.

**What failed.** A node whose providers have all failed dialed several replacements at once. Of the test's 32 seeds, these still took over 2 s:

| Standby links, with the two failed ones | Late seeds | Slowest |
| --- | --- | --- |
| As before | 15 | 2.61 s |
| 4 | 14 | 2.68 s |
| 8 | 8 | 2.61 s |
| 16 | 7 | 2.61 s |

The rest was not traced. The change was dropped, since it fixes only half, and every node of a region whose network fails would have that many handshakes pending at the heal.

The checker exempts a node from the 2 s if most of its region or of the owner's has just failed. The 10 s still apply.

**Test.** `change_arrives_in_two_seconds_although_most_servers_of_the_other_regions_die_at_once` is expected to fail.
