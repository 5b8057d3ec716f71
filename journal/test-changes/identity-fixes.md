# Tests changed with K860 and K861

[The second review](review-final-0.4.0.md#the-second-review) has the verdicts on these changes.

| Test | Before | After | Reason |
| --- | --- | --- | --- |
| `reboot_lists_lost_write_instead_of_newer_write.py` | Expected to fail | Must pass | [K860](../bugs/recovery/k860-reboot-lists-lost-write.md) |
| The property tests of `replica_tests.rs` | Both hosts have the same ended boot | Each has its own | They now cover siblings of two ended boots |
| "Conflicts have a cause" in `tests/soak/identity/check.py` | Running writes of two boots never conflict | They may if none is of the live boot | **Weaker.** Such rows are now conflicts unless one boot has merged the other's write, which a client's record does not show. `siblings_of_ended_boots_*` require both outcomes |
| `one_of_two_linked_copies_exits_within_19_seconds` | Expected to fail | Must pass | [K861](../bugs/identity/k861-linked-copies-meet-late.md) |
| `one_of_two_linked_copies_exits` | The same runs, with 120 s | Deleted | The test above is stricter |
