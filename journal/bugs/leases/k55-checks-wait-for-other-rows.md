# K55: first checks waited behind deleted rows, and checks took all descriptors

**Found by** models that tested the API and overload.

**Symptom.** After 100,000 checked rows were written and deleted, a new healthy row had no route for 24 s. With a limit of 1,024
descriptors, 3,000 hanging checks kept API connections waiting for 10 s and failed log writes.

**Cause.** Each first check got its start time when it was created, 250 µs after the previous one, and kept it when rows were deleted.
The bound on connections ignored the descriptor limit.

**Fix.** Due checks wait in `health/ready_queue.rs`, which spaces first checks as they start, skips ended ones, and lets apps take
turns. Checks use at most half of the descriptors.

**Cost.** Under a low descriptor limit, hanging checks are repeated less often. A first check still waits for the earlier first checks
of its own app and timeout, and for one of each other app.

**Tests.** `first_check_waits_neither_for_ended_checks_nor_for_all_of_another_app`. In `tests/faults`:
`first_check_waits_behind_deleted_rows.py`, `bulk_write_delays_first_checks.py` and `checks_use_all_descriptors.py`.
