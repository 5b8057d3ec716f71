# A watched merge came within 1 MiB of the memory bound

**Symptom.** `largest_owner_is_watched_within_the_memory_bound` failed once. In six runs its merge took 89 to 128 MiB, five times over 120,
against a bound of 128.

**Cause.** `/proc/PID/smaps` at the peak showed three parts: about 60 MiB for the merge, which a node without a watch needs too, 16 MiB of
captured changes, and 32 MiB of replaced rows. The unmute had reset the watch, so its new snapshot pinned the rows that the merge then replaced.
Each part had its own bound, and nothing bounded their sum.

**Fix.** The captured changes count toward the bound of the replaced rows. Six runs then took 90 to 113 MiB. An owner that becomes routable
also no longer has 16 MiB of its rows copied for watchers that are reset anyway; that lowered the step `return` from 30 to 41 MiB to 22 to 32.

**Cost.** While a watch is open, one write or merge breaks a listing of that owner from 16 MiB of replaced rows instead of 32.

**Wrong guesses.** The queue of the watch was not the cause: it is freed at the reset. Halving the bound of the replaced rows for all readers would have
failed `large_listing_is_of_one_instant_or_breaks`, which replaces 21 MB.

## It failed again, at 130 MiB

Four runs then took 125 to 129 MiB. Heap profiles showed that a resumed node gets the 50,000 rows partly as transactions and partly as pages, and that each replaced row
is held twice: its earlier content for the watcher's snapshot, and its new content as a line in the watcher's queue.

| Change, each added to the previous ones | Peak of the merge, MiB |
| --- | --- |
| Each page is freed once it is applied | 115 to 116, and later 134 |
| Staged pages count toward the bound of the replaced rows | 111 to 122 |
| Staged transactions count too | 96 to 120 |
| Replaced rows count twice while a watch is open, instead of counting the captured changes | 87 to 102, in six runs |

**Wrong guesses.** That the merge's commit was the peak: in most runs no page was involved. That free heap was the cause: a trim after every 8 MiB of growth gave 95 to 113 instead of 115 to 118.

**Cost.** During a catch-up of 28 MiB or more, a listing breaks from 4 MiB of replaced rows.

**Tests.** `staged_pages_and_a_watch_count_toward_the_bound_of_the_replaced_rows`, which replaces the test of the captured changes, and `pages_that_are_staged_later_expire_a_view`.
The test of the memory bound is unchanged.
