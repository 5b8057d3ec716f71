# Tests changed with the summaries that name a process

| Test | Change | Reason |
| --- | --- | --- |
| The simulator's rows | The weight encodes the revision. The address changes at every fourth, together with the app, and never in the generators of `scale`, `overload` and `bulk` | A new address is now a stop, so no update of a running row would have been an ordinary change |
| `may_lack_stop` in the checker of healthy routes | The first acknowledged write of a key's new address counts as a stop, and so do the attempts before it | It is one now |
| `stops/tests.rs` | The fixture has a `History` instead of a set of versions. No assertion changed | Summaries name a writer |
| `purge_of_a_member_changes_no_route_over_two_delayed_hops` | It is no longer expected to fail | K521 is fixed |
| `policed_link_delays_stop_until_bulk_write_ends.py` | `open` became `fixed` | The bug is fixed |
| `log-4.txt`, `wire-4.txt` | Rewritten | The transaction header and the summary have new fields |

## The availability checker and the deadline of a missing stop (K1020)

The simulated driver now limits its renewal as the agent's does, so a table expires at the deadline of a missing stop unless the node runs and masks that owner. In seed 313 a starved node
did not run in time after a heal, and the checker reported its stale table. It now allows that one case, from the deadline until the node's next step. A table that is stale after a step still fails,
and `missing_stop_never_makes_the_table_of_a_running_observer_stale` requires that a node which is not starved takes that step in time.
