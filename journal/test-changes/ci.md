# Changes with the layout by area and the concurrent CI

No threshold, workload or seed changed.

| Test | Old | New | Reason |
| --- | --- | --- | --- |
| Nine scripts of the rollback | In CI | Deleted | The rollback is deleted |
| `fixed_seeds_violate_no_promise` | 150 seeds for each core, up to 4,800 | 600, and `.ci/run` runs 600 to 4,799 | The same seeds on any machine |
| K35 `change_after_owner_restart…`, K192 `held_move_of_starting_row…` | Alone on the machine | `timed`: two cores for each concurrent case | They need about one core |
| Open cases of K42, K67, K69, K102, K193, K255, K433 and K434 that failed in five of five runs | Either result passes | The bug must show | Stricter |
| `test_every_open_bug_is_a_known_issue` | Reads a section of the README | Reads the README and `docs/known-issues.md` | The list has moved |
| `tests/operator` | On the program of `cargo install --debug` | On the `release` program. The installed one must print its version | One optimized build less |
| Fault scripts | Four readers of the table, two clock shifts, two `fill_file_system`, four `AbortingProtocol` | One each | `make_clock_prefix` keeps both ways to treat file times |
