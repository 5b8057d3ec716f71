# K107: the status page omitted or misstated data

**Found by** a model that used the page in Chromium.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| "Most changes" could omit a server that writes every 3 s | The page waited 1 s between samples of 2 s | It waits only after a failure | `test_top_requests_follow_each_other_without_a_delay` |
| Apps lacked the rejected updates that `explain` lists | The page ignored the field | It lists them, also for an id without a row | `test_search_shows_the_rejected_update_of_an_absent_instance` |
| An old result looked current while the agent was not ready | Only a note changed | The result is dimmed, like all outdated data | `test_apps_are_marked_outdated_while_their_requests_fail` |
| Samples showed valid UTF-8 as bytes | Every byte above 127 was escaped | Only invalid and unprintable input is | `sample_keeps_printable_text_and_escapes_the_rest` |

The three browser tests fail without their fixes. **Cost.** A visible page keeps one of the agent's 16 samples running.

**A catch-up counted as changes of its owner,** because "Most changes" and `top` counted the rows that the agent applies. Counting only flooded changes, or only those
written during the sample, would omit the busiest owner under overload, whose changes arrive late and by sync. So both kinds are counted apart, and ranked by their sum.
`top_counts_catch_up_as_changes.py` failed before. **Cost.** Changes in flight at a sample's start are late too, as are those of an owner whose clock is behind.

**Changed test.** The script now waits 1 s between the write and the sample, whose start is exact only to milliseconds, and gives no verdict if the rows miss the sample.
