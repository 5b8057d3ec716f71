# K59: Prometheus drops its targets while the table is incomplete

**Found** by models that tested from the outside: an agent that was cut off answered service discovery with `200 []`.

**Cause.** The endpoint checked that the table is fresh, but not that it has every live owner's rows. The format cannot mark a partial answer.

**Fix.** It answers 503 while rows are missing, and breaks the stream if they go missing during it.

**Cost.** While one owner is masked, Prometheus learns of no new or ended target from that agent.

**Tests.** `prometheus_targets_empty_while_table_incomplete.py` and `prometheus_targets_empty_on_incomplete_table.py` in `tests/faults`.
