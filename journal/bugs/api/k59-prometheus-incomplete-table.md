# K59: Prometheus drops its targets while the table is incomplete

**Found** by models that tested from the outside: an agent that was cut off answered service discovery with `200 []`.

**Cause.** The endpoint checked that the table is fresh, but not that it has every live owner's rows. The format cannot mark a partial answer.

**What failed.** The first fix answered 503 while any owner was masked. An owner above its budget stays masked without end, so Prometheus then learned of
no new or ended target at all, even with a filter for another server.

**Fix.** Like DNS and xDS, discovery lists a masked owner's last known routes, without those that the agent has seen stop. Only the owners
that `node` and `region` select can cause a 503: if the list would be empty, or if such an owner has no last known routes until the agent
has caught up with it. An owner above its budget or drained causes none in the second way, since waiting would not bring its routes.

**Cost.** One pass over the members, up to three times for each request. A last known target has the label `routable="true"`.

**What remains.** If a filter's last target stops while a selected owner is masked, Prometheus keeps it until the mask ends.

**Tests.** In `tests/faults`: `prometheus_targets_empty_while_table_incomplete.py`, `prometheus_targets_empty_on_incomplete_table.py`, and
`prometheus_targets_freeze_while_other_owner_is_masked.py` and `prometheus_targets_miss_changes_while_owner_is_masked.py`, which both fail with only the first fix.

A model that tested the fix got `200 []` without an `app` filter, while a stop had overtaken a start. Any app's gap now turns such an empty list into a 503.
`prometheus_targets_empty_during_gap.py` fails without that.

`api_load_and_check.py 90417 110` reports differing targets because it predates this fix. The extra target is a last known route on an agent that is cut off from all peers.
