# K1142: a large replacement on a full disk stored only its deletes

**Found by** a model that tested the operator's tools.

**Symptom.** `apply --replace` with a file of 70 MiB failed, and had deleted all running instances without storing a new one.

**Cause.** After any status 507 the command sent its deletes first, to make room under a quota. A full disk has that status too, and nothing checked that the rows would fit afterwards.

**Fix.** Only `over_quota` moves deletes forward, and they join the transaction that was refused. So they are stored with new rows, or not at all. A batch has at most
125,000 entries, which lets two share a transaction and offsets every added row.

**Rejected.** Testing the error code alone still loses the routes if the file exceeds the quota after the deletes.

**Cost.** Under a quota of bytes, a batch fails if 125,000 deletes do not free enough, even if all deletes would.

**Tests.** `tests/faults/api/large_replacement_on_full_disk_deletes_all_routes.py`. `large_replacement_stops_at_row_limit.py` covers the quota.
