# Stops are late under overload

**Open.** Found by the model that measured [congestion control](congestion-control.md#the-backlog-of-stops).

**Symptom.** With the command of `overloaded_links_delay_only_ordinary_changes`, the slowest stop took 2.1, 3.5 and 7.5 s in 3 of 12 seeds, simulated.

**What failed.** Two changes left those three figures exactly as they were, alone and together: a backlog of 10 s for stops instead of 2 s,
and no ordinary transaction while stops lack credit. So shedding is not the cause in these seeds. The cause is not traced.

**A related tail.** The command of `stops_beyond_the_link_capacity_cause_no_congestion_collapse` drops about 70,000 packets in most seeds. One seed of 20 exceeded
the test's 200,000 at 26a8a18, with 292,000, and one of 20 at bd1ba9f, with 618,000. No route flapped. Suppressing standby subscriptions while a link has a
standing queue lowered the latter to 228,000 in one run, and was not kept.
