# K1001: one failed read, open or thread creation deleted the intact checkpoint

**Found by** a model that injected errors into a start.

**Symptom.** After one `EIO`, `EMFILE` or `EAGAIN` the agent ran without its checkpoint, and then replaced it. An owner that had lost its disk got back
neither a row nor a stop.

**Cause.** The reader took a failed read for the end of a file, and a failed open for no file. Any panic counted as damage and deleted the files,
also that of a thread that could not be created.

**Fix.** A failed read or open is repeated once, and then ends the start. Work whose thread cannot be created runs on the calling one, also in the
table's restore, whose panic would have discarded the table. No panic deletes a file.

Reading the code showed three more ways to the same loss:

| Way | Fix |
| --- | --- |
| A start that ended before its first restored page left a table, so the next start did not read the checkpoint. Ending the start on an error would have made that the usual case | The table's state records that the checkpoint is still needed. The field takes a byte of the padding, so the format is unchanged |
| The table could not grow for a restored owner, which was skipped | That process keeps the oldest file, and the next start reads it again |
| A failed `stat` made the newest file count as empty, and frames followed its torn tail | Only a size of 0 is empty |

An `identity.json` that could not be read was also replaced. Now only an invalid one is. The test that fails each system call found the same for `quarantine.json`.

**Options.** Running without the files and keeping them would keep the server available. But it would tell a recovering owner that it holds nothing,
and that owner would route its stopped rows. Renaming the files after a panic has the same result.

**Cost.** With a lasting error and no table, an operator must move the files away, as for the log. So must one whose checkpoint makes the replay panic; no such content is known.

**Tests.** `failed_system_call_of_start_damages_file.py` fails each system call on each file in turn. `transient_read_error_deletes_checkpoint.py`,
`thread_limit_deletes_checkpoint.py`, and `checkpoint::tests::failed_read_is_an_error_and_not_the_end_of_a_file`.
