# K1002: one failed read truncated the history

**Found by** a model that injected errors into a start.

**Symptom.** After one `EIO`, `history.log` was empty, and no earlier version could be restored.

**Cause.** The reader of frames ended alike at damage and at an error, and the writer cut the file there. A failed open or truncation made it create the file anew.

**Fix.** The reader returns errors, after one repetition. Nothing is written until both files are open and the current one has been read to its end.
Until then the frames wait in memory, the agent warns, and it tries again each second. The start also repeats a failed read of the log, from which it derives the last frames.

**Options.** Ending the start, as for the checkpoint, would stop a server for a file on which no write depends.

**Cost.** With a lasting error, the history stays in memory until an operator moves the file away and restarts the agent.

**Tests.** `transient_read_error_truncates_history.py` and `failed_system_call_of_start_damages_file.py`.
