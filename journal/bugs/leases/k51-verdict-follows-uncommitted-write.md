# K51: a pending write kept its row's failed check from taking effect

**Found by** a model that tested the API with disk faults.

**Symptom.** On a full disk, a crashed instance stayed routed for as long as its orchestrator retried the stop. On a disk with
syncs of 12 s, it stayed routed for 24 s if it crashed during the repetition of its row's write.

**Cause.** The monitor followed planned rows. A verdict on an uncommitted write was queued behind that write, and dropped with it.
After each failure the retry was planned first, so the verdict never met a committed row. The writer abandoned a stalled log write
whenever a verdict was merely possible, and so needed a doubling timeout to let writes complete, which then delayed real verdicts.

**Fix.** The monitor follows stored rows only, and a row stays due until its verdict is stored. Verdicts are planned before
clients' writes, and only on committed rows. While one waits for a change of its row, no further write is planned. A log write is
abandoned for a verdict only when one that changes a route really waits, and then without the doubling. Verdicts that follow a write,
and the guess at possible verdicts, are gone.

The monitor also knows a row's app now, so a first check that is in flight no longer passes a row that has changed its app since.

**Rejected.** Publishing the verdict on the old content above the pending write would abandon nothing. But the write would then need
a second version for that row, and peers would see its transaction in parts.

**Regression.** A model that tested the fix found that, with syncs of 1.5 s, a stream of verdicts abandoned one write of many checked
rows without end, and held every later write behind it. After three abandonments, a write now gets as long as all its earlier attempts
took together. `write_completes_although_a_verdict_is_due_during_each_repetition` and
`tests/faults/leases/verdicts_starve_writes_on_slow_disk.py` show it.

**Cost.** Writes wait for up to two syncs behind a blocked verdict. From a write's fourth attempt on, verdicts on its rows wait
for the disk or for that backoff. Writes of checked rows on a slow disk are no longer repeated without a reason.

**Tests.** In `writer/verdict_tests.rs`: `failed_check_takes_effect_while_its_row_is_written_without_a_pause`,
`verdict_interrupts_each_repetition_of_a_stalled_write` and `first_check_does_not_pass_a_row_whose_app_has_changed_since`. In
`tests/faults`: `retried_write_on_full_disk_blocks_check_verdict.py` and `second_disk_stall_delays_check_verdict.py`.
`write_that_keeps_verdicts_waiting_completes_on_a_disk_that_is_always_slow` now reports a check result, so that a verdict does wait.
