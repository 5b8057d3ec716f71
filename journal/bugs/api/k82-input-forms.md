# K82: documented input forms were refused

**Found by** a model that tested the operator's tools.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `unix:api.sock` in a config file was relative to the working directory | Only values named FILE or DIR were resolved | Socket paths are too |
| An empty `ZROUTE_CONFIG`, `ZROUTE_API_ADDR` or `ZROUTE_API_TOKEN_FILE` was an error | Only the agent's settings had the rule | One rule for every argument of every command replaces it |
| `apply` refused other letter case in `check`, and `null` in `check` and `metadata` | Only the top level was normalized | The nested objects are too |
| A reload of two equal tokens revoked write access without a warning | Only the start compared them | The reload loads both together, through the same check |

**Cost.** A socket with a relative path in a config file moves to the documented directory.

**Tests.** `tests/faults/api/documented_input_forms_are_refused.py`, which fails without the fix, and `nested_fields_ignore_case_and_null`.

**The limit of 0.3.0.** A listing above 64 MiB could not be applied again (`large_listing_cannot_be_applied.py`). `apply` promises one transaction,
and 64 MiB is the protocol's bound on what a receiver holds of one. Splitting in the command would leave a part applied after an
error, and a bound of 300 MiB would multiply every receiver's memory bound by five. The refusal is quick and changes nothing.

**Undone attempt.** `apply` split such a file, and ended a replacement with a new request that named the remaining rows by id. A model that tested it found that this request's marker counted as a
write of every named row: after a disk loss it deleted a row that it named, and across a cut it undid a stop. The refusal is the lesser bug.

**Changed test.** The script ran `config check` while the two tokens were still equal, which must fail. It now restores the read token first.

**A series of transactions (0.4.0).** The refusal only made the operator split the file and delete surplus rows by hand. `apply` now does that, after validating the whole file. Unlike the
undone attempt it sends no marker, so it makes no claim about rows that it has not written. A file that fits one transaction is sent as before.

Streaming one large body into the agent was rejected by reasoning: the plan would fit a transaction only if most rows repeat, which after a restart none does, and 300 MiB of pending changes would
give every other write 429. The file is not streamed from disk either, since standard input cannot be read twice and an invalid last line must prevent the first write.

**Cost.** Such a file is not atomic, and its replacement does not cover rows that a later recovery returns. Test: `file_above_the_size_of_a_transaction_is_validated_whole_and_applied_in_a_series`.
