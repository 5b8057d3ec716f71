# Review of the tests changed for hosts and for freshness

By a model that did not write the changes.

- `only_the_apps_of_a_large_gap_are_stale_until_a_restart`: accepted. It keeps both assertions of the original, except that an untouched app is now fresh, which is the fix of U25.
  It adds a check of all 20,000 listed apps, an app that two owners share, and the fallback after a restart.
- `muted_owner_keeps_domain_offline.py`: accepted. The mute's assertion is unchanged, and the follower and the unmute are new. Dropping `--drain` is a decision and not a fix:
  the runbook now says that a drain keeps its domains. No case of this script asserts that, and a drained owner's hosts are not retained during a gap (K1220).
- `table_shrinking_strands_proxy.py --drop-privileges`: accepted. Only the precondition that the file is replaced is waived, and only with that flag. The verdict on the stop is unchanged,
  and the run without the flag still requires the replacement, so an agent that never shrinks cannot pass both.
- The availability checker (K1020): accepted, but weaker than the original, as the fix requires. The exemption ends at the node's first step after the expiry, so a table that stays stale still fails.
  It checks neither that the node was starved nor that a stop was missing. A late timer is therefore caught only by `missing_stop_never_makes_the_table_of_a_running_observer_stale`, in one scenario.
  It does not cover followers, where the property fails (K1221).
- `stops/tests.rs`: accepted. Only the deadline's type has changed, and no assertion.

After this review, the availability checker's exemption was limited to a process that is starved or paused at the deadline. That change has had no second review.
