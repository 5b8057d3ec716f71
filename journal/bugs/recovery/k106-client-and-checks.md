# K106: names that a URL changes, and valid responses that failed a check

**Found by** models that tested the API and storage.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `set_muted(".", false)` sent a purge request, and a lookup of `"web\n"` answered for `web` | A URL drops dot segments, tabs and line ends | The client refuses such a name with the agent's status 400 | `name_that_a_url_would_change_reaches_no_other_endpoint` |
| `get_top` for the permitted 60 s timed out | Only the command line added the duration to the timeout | The client does, for surveys too | `sample_may_last_as_long_as_the_timeout` |
| An HTTP check unrouted an instance that sent over 100 headers, or a folded one | hyper's defaults | It accepts 1,024, and folded ones | `response_with_many_or_folded_headers_passes` |

Each test fails without its fix. **Cost.** A check allocates 64 KiB while it parses a response. The first fix accepted all
16,384 headers that fit in the head, and 2,000 checks took 44% more CPU time in a tester's one run.

## A read-only or deleted data directory

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a remount read-only, every start ended | The lock file was opened for writing, and a corrupt log got its second name at the start | A read-only descriptor can hold the lock. The name is given just before the log is replaced | `read_only_data_directory_prevents_start.py`, also with `--corrupt` |
| After the directory was deleted, every write got 507 | Only a start created it | Before it replaces the log, the agent checks that it holds the lock file at its path. If not, it creates the directory, the lock and the missing state files | `deleted_data_directory_is_created_again_with_its_lock_rows_and_mutes` |

Each test fails without its fix. The agent does not create the directory on another file system, as below a mount point, where a later mount
would hide acknowledged writes. The audit now counts an exit at a start during a disk fault as a violation.

**Cost.** The agent keeps a copy of its state files in memory, at most about 1 MiB.
