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

**Tests.** `captured_changes_count_toward_the_bound_of_the_replaced_rows`. The test of the memory bound is unchanged.
