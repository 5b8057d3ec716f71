# A heal sent the missed rows into a region more than once

**Found by** the model that measured [heals](../../design/heal.md#second-copies-that-depended-on-timing). A changed history then made the test's own seed fail.

**Symptom.** After a cut of ten minutes, up to 2.6 copies of the missed rows crossed into the region.

**Cause.** A non-hub fetched over a link that a probe had left, and told its parent `Incoming`. The parent told others only `InProgress`, so they fetched too.

**Fix.** A node that waits for an `Incoming` passes it on for one waiting period. It travels up and then down the ranks, so it cannot sustain itself in a cycle.

| Copies, simulated | Seeds 0 to 7 |
| --- | --- |
| Before | 2.34, 1.48, 1.34, 1.97, 1.50, 1.33, 2.63, 1.42 |
| A non-hub asks its parent once more | 1.76, 1.48, 1.34, 1.95, 1.50, 1.33, 2.63, 1.42 |
| `Incoming` is passed only upward, until the next refusal | 1.92, 1.48, 1.34, 1.97, 1.50, 1.34, 2.63, 1.42 |
| Chosen | 1.34, 1.48, 1.34, 1.40, 1.50, 1.34, 1.88, 1.42 |

**Cost.** If the fetching node fails, the others can wait 0.7 s longer for each hop.

**What remains.** About one seed in ten still has a second copy. In the traced one, a non-hub and the first hub each asked the second hub, were refused, and then both fetched across.
The non-hub did not defer to its parent, because an uplink had asked it earlier. No script fixes that timing, so it has no test.

**Test.** `missed_rows_cross_into_a_region_about_once_after_a_ten_minute_cut`.

**A lost change whose region pauses** is [open too](../../measurements/independent-check.md#limits-of-the-last-two-fixes): nobody retransmits it, so it waits for anti-entropy with a third region.
`stop_that_is_lost_between_regions_arrives_in_two_seconds_if_its_owner_pauses_with_the_hubs` is expected to fail.
