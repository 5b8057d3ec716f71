# K80: exit statuses and `verify` give wrong results

**Found** by a model that tested the command line.

**A closed pipe.** `status`, `explain` and `verify` exited with 0 for a negative result if their reader had gone. The write error ended the command before it
returned its result, and counted as success. Printing a result now ignores a closed pipe. Streams still end at one, and have no negative result.

**Concurrent surveys.** With over four servers running `verify`, half of them got no answers, since a node kept four pending queries and dropped the rest. The
limit bounded memory, as each query has a head for every owner. A node now keeps only the heads that it does not yet agree with, and one query for each source, within the same
memory as before. It compares the heads on arrival, and the remaining ones again after the delay.

**Tests.** `closed_pipe_turns_failure_into_exit_zero.py` and `concurrent_verify_reports_healthy_fleet_inconsistent.py` in `tests/faults`.
