# A deleted table or a damaged state file ended the agent

**Found by** two models that tested storage and the documented limits of 26a8a18.

**Symptom.** An agent whose staged table was deleted exited when it became ready. With a truncated `identity.json` or `muted.json` it did not start.

**Cause.** A file that has lost its last name cannot be linked again, and only a published table was copied in that case. Any error in those two files was fatal.

**Fix.** Publishing makes the same copy. A damaged identity is rewritten, unless the log names another node. A damaged list of mutes
gives a warning in the status.

**Cost.** The mutes in a damaged file are lost, so their owners are routed again. Refusing to start unrouted all instances of the server.

**Tests.** `unreadable_member_list_and_quarantine_do_not_prevent_a_start`, `table_deleted_during_start_ends_the_agent.py` and `damaged_state_file_prevents_start.py`.
