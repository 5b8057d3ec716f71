# Test changes for hosts, named ports and policies

No assertion was removed or weakened.

| Test | Change | Reason |
| --- | --- | --- |
| `access::read_token_reads_and_changes_nothing` | Its row lists a host, which replaces `{host}` in paths | It expects a success from every read operation, and `/v1/hosts/{host}` is new |
| `writer::reopen_tests` | The steps also write `starting` and `suspended` rows with hosts, and the check also resolves the hosts | A restart derives the host index and the second trie |
| `tests/library` | Its rows can have hosts and ports, and `interface_test.c` calls the new functions | New fields |
| `selective_pick_in_large_app_exceeds_five_ms.py` | From `open` to `fixed`, with two new open cases for its larger variants | K78 |
