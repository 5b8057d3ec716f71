# K187: `zroute delete` denied an own row on a full table

**Found by** a model that tested the fix of [K122](../api/k122-own-rows-exceed-the-table.md), which caused it.

**Symptom.** The command said that the row which it deleted did not exist. If another server had the same id, it refused, and the instance
stayed routed.

**Cause.** It listed by id alone, and such a listing omits the server while its changes do not fit.

**Fix.** It first lists the id on its own server. After a 503 it deletes the ids, and makes no claim about which existed.

**Cost.** One more request for each absent id. In that state, an id of another server gives no error.

**Test.** `tests/faults/capacity/delete_denies_own_row_on_full_table.py`, also with `--moved`, failed before the fix.
