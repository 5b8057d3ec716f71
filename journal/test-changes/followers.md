# Tests that changed with the fixes of followers

| Test | Change | Reason |
| --- | --- | --- |
| `pages_become_visible_together_without_the_rows_that_have_ended_meanwhile` | It subtracts the versions after the last head from the known dots, before the same assertion | A request now declares those as known ([K1045](../bugs/followers/k1045-fetch-never-ends.md)). `changes_during_a_fetch_need_no_page_unless_the_stream_omits_some` asserts that part |
| `tests/soak/deltas_and_followers.py` | The fault `full` can also fill a follower's table, so a seed now draws other faults | No random load had a full follower ([K1044](../bugs/followers/k1044-fetch-is-one-commit.md)) |

A model that did not write these changes has checked them, and found both as strict. It noted that the count of full tables is not asserted, and that agents now draw that fault less often.
