# K1065: a watch kept the rows of a removed member

**Found by** a model that tested 0.4.0.

**Symptom.** After two large members were removed in a row, a watch got no deletes for the second one's rows.

**Cause.** The pass that hides the rows waited for the pass budget. The feed had forgotten the member by then, and dropped the changes.

**Fix.** The feed keeps its view of an unlisted member until that pass has run. Running the pass at once was rejected, since the budget bounds the stall of many removals.

**Test.** `watch_keeps_rows_of_removed_member.py`.
