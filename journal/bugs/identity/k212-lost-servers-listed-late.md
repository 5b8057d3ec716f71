# K212: the procedure for most servers lost removed nobody

**Found by** a model that ran the runbook from a script.

**Symptom.** The first server listed no dead member when it became ready. The other survivors added them 3 s later, and the next power cut left no quorum.

**Cause.** The procedure listed the dead servers once. The first server has deleted its own list, and another survivor can start at any later time.

**Fix.** The runbook now repeats the removals until every survivor is ready and none is listed. A survivor floods its stored members before it is ready.
The program is unchanged: by reasoning, flooding them before the catch-up would report live members as dead.

**Test.** `most_servers_lost_procedure_removes_nobody.py`. With `--once` it follows the old procedure, and fails.
