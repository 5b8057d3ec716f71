# K1105, K1148: hidden rows kept their space

**Found by** two models that reused the name of a large server.

**Symptom.** Writes of the new server, or of any other, got 507 while no row was listed.

**Cause.** Only the successor can delete hidden rows, and it did so only after `retention` without a restart.

**Fix.** It also deletes them before it refuses a write for a limit, and then plans that write again. A node whose table lacks space tells each owner with hidden rows, at most every 5 s. That node's first write is still refused.

**Tests.** `hidden_rows_of_removed_server_use_quota_of_successor.py` and `hidden_rows_of_reused_name_keep_their_space.py`.
