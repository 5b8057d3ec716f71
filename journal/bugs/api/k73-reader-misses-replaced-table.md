# A reader that misses a replaced table

Found by a model that tested the library on real agents.

Three scripts showed a reader that returned a stopped instance after the agent had replaced the table.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Stale without end under `RLIMIT_AS` of 12 GiB | Each table took 8 GiB of address space, and a successor is mapped beside its predecessor | A reader maps twice the file's size, at least 1 GiB, and maps again when the file outgrows that |
| Fresh for 5 s through a bind mount of the file | Finding no successor at the path counted as being current | The path lease |
| Fresh after a pause of the reader | Only the reader's thread noticed a deletion | The path lease |

A new agent cannot write to a deleted file, and a lookup cannot afford a system call. A lease satisfies both: a check of the path is valid for
50 ms, and an agent that finds no table waits longer than that before it publishes. The lookup already reads the clock.

Calling every deleted table stale would have failed strict proxies after a harmless deletion under a running agent. So the writer holds a
lock, and a locked file also renews the lease. The first version tested it with a shared `flock`, which could have made a starting
agent's own attempt fail. `F_OFD_GETLK` takes no lock. It also called a deleted table without a writer stale, which failed lookups during
a quick restart. Such a table is fresh while each lookup finds the path unused.

Cost: a start without a table takes 60 ms longer. A reader that cannot
open the successor at all, such as at its descriptor limit, still has only stale answers from the previous table.

A model that tested the fix found a gap in that exception. If the table's directory is deleted and created again, the path stays unused in a bind mount
of the old one, and the old table was fresh for 5 s. An unused path now counts only outside a deleted directory, which has a link count of 0.
`reader_of_recreated_directory_routes_stopped_instance.py` and `table_without_a_writer_is_stale_if_its_path_leads_to_a_deleted_directory` failed before.

A mount of a directory that was renamed shows the reader nothing, and neither does another `table-path`. So the agent stores the table's name and
the identity of its directory, and a start of the same boot at another location waits 5 s, until the previous table is stale. The script failed with
`--rename` before. Cost: such a start can outlast the 4 s within which a restart changes no route. Rejected: a wait in every start without a table,
and the directory's ctime as the reader's evidence, which misses the rename of an ancestor. A new container with its own `/dev/shm` can also wait,
since the agent cannot tell whether a reader still has the previous one.

Tests: `crates/zroute-table/src/reader/tests.rs`, `reader_stays_stale_within_documented_address_space.py`,
`unreachable_successor_leaves_old_table_fresh.py` and `paused_reader_routes_from_deleted_table.py`.
