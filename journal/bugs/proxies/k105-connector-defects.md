# K105: defects of the connectors

**Found** by models that tested the example proxies on real agents.

| Symptom | Cause | Fix | Test, which failed before |
| --- | --- | --- | --- |
| Some 503s at a reload of HAProxy | The new worker has no server until its first DNS answer | A backup server that refuses, and is up only until its first check. Such a request is retried after 1 s | `haproxy_fails_requests_after_reload.py` |
| Caddy used 14 instances | Its resolver repeats a truncated query over the configured network, which was UDP | It resolves SRV records over TCP | `caddy_uses_few_instances.py` |
| The metadata keys `a.b` and `a-b` gave one Prometheus label | Both convert to `a_b` | The displaced label gets trailing underscores | `metadata_keys_with_one_prometheus_name_keep_all_values` |

Two attempts for HAProxy failed. `tcp-request inspect-delay` did not delay a complete request. With an unroutable backup address, all 128 retries passed within 1 ms.

Caddy's failures on a stale table ended with [K65](k65-stop-behind-servfail.md), which `caddy_uses_few_instances.py --stale` checks. One failed HAProxy
request in an upgrade was never traced.
