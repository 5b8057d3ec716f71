# K82: documented input forms were refused

**Found by** a model that tested the operator's tools.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `unix:api.sock` in a config file was relative to the working directory | Only values named FILE or DIR were resolved | Socket paths are too |
| An empty `ZROUTE_CONFIG`, `ZROUTE_API_ADDR` or `ZROUTE_API_TOKEN_FILE` was an error | Only the agent's settings had the rule | One rule for every argument of every command replaces it |
| `apply` refused other letter case in `check`, and `null` in `check` and `metadata` | Only the top level was normalized | The nested objects are too |
| A reload of two equal tokens revoked write access without a warning | Only the start compared them | The reload loads both together, through the same check |

**Cost.** A socket with a relative path in a config file moves to the documented directory.

**Tests.** `tests/faults/documented_input_forms_are_refused.py`, which fails without the fix, and `nested_fields_ignore_case_and_null`.

**A listing above 64 MiB could not be applied again.** That is the protocol's bound on what a receiver holds of one transaction, and a bound of 300 MiB would multiply every
receiver's memory bound by five. So `apply` validates the whole file and then splits it. Plain deletes cannot end a replacement: they race with other writers, and lack the marker
that supersedes rows which a recovery finds later. `POST /v1/retain` is a replacement that names the remaining rows by id.
**Cost.** Such a file, which was refused before, is not atomic: a refusal halfway leaves the earlier transactions, and the error says so.
`large_listing_cannot_be_applied.py` and `large_listing_is_applied_whole.py` failed before.

**Changed test.** The script ran `config check` while the two tokens were still equal, which must fail. It now restores the read token first.
