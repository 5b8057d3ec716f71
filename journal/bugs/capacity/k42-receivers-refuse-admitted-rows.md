# K42: receivers refused rows that their owners had admitted

**Found by** models that tested overload and storage.

**Symptom.** Acknowledged rows never reached some servers, which masked their owner for good. It took a reboot with the table above
`max-table-rows`, two concurrent writes of 70% of that limit, or a recovery that left one owner 320,000 rows.

**Cause.** Receivers repeated the owner's admission against their own table, with a margin of 25%. The result depended on the order of
arrival, and owners that do not see each other's writes can exceed any fixed margin.

**Fix.** A receiver applies the configured limits to each owner alone, doubled, which covers reordered deletes and the union of two
histories. For the whole table it checks only the capacity. Ignoring the settings altogether would have let one faulty owner
store 500,000 rows on a server that is set up for a few thousand.

**Cost.** `max-table-rows` no longer bounds a receiver's memory if several owners write at once; the file system does. A faulty owner
can store twice its limit instead of 1.25 times.

**What remains.** Writes that together exceed 75% of a receiver's file system, and repeated recoveries above 500,000 rows, stay
masked until rows are deleted. Preventing the first would take an agreement before each write, which a network cut rules out.
Without one, each of N owners could admit only 1/N of the smallest table, since it cannot tell a quiet peer from one whose equal write is in
flight. That is 2 MiB with 3,000 servers and 8 GiB, less than one write of 100,000 rows. Rows kept outside the table would reach no proxy.
`tests/faults/capacity/writes_during_cut_exceed_the_file_system.py` is expected to fail.

**Tests.** `receiver_stores_what_owners_have_admitted_at_the_same_time`. In `tests/faults`: `rebooted_server_never_loads_admitted_rows.py`,
`admitted_writes_exceed_receiver_budgets_for_ever.py` and `recovery_above_the_row_limit_masks_the_owner_everywhere.py`. The tests in
`bad_input/budgets.rs` keep their bound of 1,250 rows through a setting of 625, and two tests of exact bounds have the new values.

**Review by another model.** The argument for the file system holds. It does not cover the 500,000 rows, which are a chosen bound. An owner cannot refuse recovered writes, and each disk loss can add
250,000, so enough losses exceed any bound. Without one, a faulty owner could fill every table. Reaching it takes two disk losses, each followed by new rows while all holders are out of reach.
