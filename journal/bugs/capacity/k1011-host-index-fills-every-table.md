# One write filled every table with its hosts, and its owner could not start (K1011, U10)

**Found by** a model that tested the limits of 0.4.0.

**Symptom.** One admitted transaction of 75,000 rows with 32 hosts filled every file system of 256 MiB. After a reboot its owner exited, so it could not delete them.

**Cause.** Admission omitted the host index, which then took all free space. The replay of the log indexed each slice's hosts before it stored the next slice,
and any own row that did not fit ended the start (U10).

**Fix.** Owners [charge](../../design/host-index-backlog.md) every host, receivers each distinct one, and the index leaves an eighth of the file system free. The replay stores all rows
before any host. If they still do not fit, they move to private memory, as committed changes already did, and the replay's part of the table is freed for other owners.

A page names its owner's rows and bytes, but not its hosts. A first load that exceeds a budget by its hosts is therefore deferred at that page, since restarting it would never end.

**Cost.** Rows with hosts reach the table's limits earlier. Near a limit, receivers compute the exact growth of a transaction more often, since its upper bound assumes hosts.

**Tests.** `hosts_count_against_the_file_system_and_the_fair_share`, `index_leaves_space_for_rows_and_takes_no_more_than_its_charge`,
`owner_whose_logged_rows_do_not_fit_starts_and_deletes_them`, `owner_cannot_start_when_its_rows_do_not_fit.py`, and `tests/soak/host_index_of_one_write_fills_every_table.py`.
