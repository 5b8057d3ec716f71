# Tests that changed with the fixes of K193, K199 and K230

| Test | Change | Reason |
| --- | --- | --- |
| `stalled_disk_expires_leases_of_sequential_client.py --own-write` | Its client goes on after an error status of the added row, as it did after a connection error. It is `fixed` | An error status ended the client's thread, and no agent may acknowledge that write. Timing and assertion are the same, and it fails on the previous agent |
| `second_blocked_write_expires_leases.py` | `open-strict` instead of `open` | [No design](../bugs/leases/k199-blocked-client-loses-leases.md) makes it hold |
| `watch_opened_during_pause_stays_stale.py --unix` | Its client follows the new rule for Unix sockets, and requires that the header lies between its request and the response. It is `fixed` | [No agent](../bugs/api/k193-watch-opened-during-pause.md) can satisfy the earlier client. It fails on the previous agent |
| `stop_gets_no_reply_after_expiries_on_full_table.py` | `--lookup` is `fixed`, and `--exhausted` is new | |
