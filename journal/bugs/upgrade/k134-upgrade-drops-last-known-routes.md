# K134: the upgrade from 0.2.0 took routes from running proxies

**Found by** a model that tested the operator's procedures.

**Symptom.** For about a second, a reader had no route for a healthy owner that was slow to fetch, or that paused in its start.

**Cause.** The agent [discarded the complete table](k133-upgrade-discards-tables.md), and published a new one at the catch-up's timeout.

**Fix.** It continues in the converted table, so no other is published. The cost is that of K133.

**Test.** `tests/faults/upgrade/upgrade_drops_last_known_routes.py`, also with `--pause`. Both fail without the fix.
