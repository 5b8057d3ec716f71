# Tests that changed with waits for writes and the extensible wire format

| Test | Old | New | Reason |
| --- | --- | --- | --- |
| `promises/runbook.rs`, `cut_is_visible_from_both_sides_and_heals_by_itself` | During the cut, `verify` exits with 0 and counts 2 dead servers | It exits with 1 and names both | The old assertion was the bug: success although members were not checked |
| `connectors_support.py`, `wait_for_dns_proxies` | Repeats `zroute verify`, then sleeps 2 s | `zroute wait`, then sleeps 2 s | It follows the documented procedure. It is stricter, since `verify` itself took 1.5 s |
