# A stamp stayed equal while answers changed

Found by a model that tested the library on real agents.

With the agent paused in a commit, lookups showed stops under the previous table stamp. The commit sequence rose only after the last
app. A change of visibility or of the region order had the same window, for app stamps too.

Raising the sequence around each store would not close it, since no store changes both an answer and the sequence. The writer now sets a flag for
the length of a change, and a reader that sees it returns a new value in each call. The flags use two free header words, so released
readers still open the table, and keep the bug. A cache is invalid for as long as an agent is paused or dead within a change.

Tests: `stamps_differ_after_every_store_that_changes_an_answer` and `table_stamp_unchanged_after_visible_stops.py`.
