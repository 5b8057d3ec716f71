# K69: DNS and xDS deny a running app

**Found** by models that tested real agents, the first case as a regression of [K65](../proxies/k65-stop-behind-servfail.md).

## A start without a table: fixed

Envoy and HAProxy gave 503 for 0.4 s when their agent started without a table while an owner's agent was down for 3.5 s.

**Cause.** The start gave up on an unreachable owner after 3 s, although a restart may take 4 s. It then published a table without that owner.

**Fix.** Such a start waits for a live owner as for a reachable one, until its rows arrive, it dies, or the existing 8 s end. No interface shows
a stop before the table is published, so SERVFAIL preserves no seen stop.

**Cost.** A reboot that coincides with another server's death is ready after up to 8 s instead of 3 s.

Rejected: SERVFAIL after the publication for an app of which the table has no row. Take an agent without a table and with one masked owner. In one history the app
runs on that owner. In another it ran on a second owner, which has deleted the row and confirmed that. Both give the same table, so both get the same response, and
the second requires NXDOMAIN. `haproxy_keeps_stopped_instance_behind_servfail.py --delete` is that history. The tests of 0.2.0 that required SERVFAIL or
silence from a published, incomplete table were therefore wrong. Two parts were right and are restored: a proxy keeps its instance through a whole
restart without a table, and a client without EDNS can tell a stale denial from a fresh one.

## An isolated agent: marked, but still NXDOMAIN

An agent counted an owner as dead and was then cut off while the owner returned. Without EDNS its NXDOMAIN equalled a fresh one.
The SOA serial number now marks it.

The response code stays. The agent does not know which instances a DNS client holds, and after SERVFAIL a proxy that has not asked since a stop
or a death keeps that instance. SERVFAIL would not give any client the route either. An xDS assignment has no metadata, and is not marked.

**Tests.** `first_table_has_the_routes_of_an_owner_whose_agent_restarts` and `proxies_drop_healthy_instance_after_start_without_table.py` failed
before the fix. `a_stale_negative_answer_differs_from_a_fresh_one_without_edns` covers the mark. `isolated_dns_denies_running_app.py` requires
another response code, and is expected to fail.

## Review by another model

**The rows of the isolated agent cannot be served.** The agent has the same state whether the owner has returned or is still dead. In the second history, serving its rows would route a server again
that was confirmed dead minutes ago, which breaks P7. The other hidden rows of a live owner may be older than a stop that this host has shown: those of a start without a table, and those
of a load that can be rolled back. Any other rows are served as last known.

**The tests that K65 reversed are right.** Each still asserts exact responses.

| Earlier requirement | Verdict |
| --- | --- |
| DNS: SERVFAIL from a wholly stale table | It keeps a local stop routed during a cut. The part about an unready table is kept |
| DNS, two tests: SERVFAIL for a name that never had a route | The agent cannot know what a proxy holds from before its start. The denial is marked, and the tests check the mark |
| xDS: no response for such an app | The same. The empty assignment is unmarked, which remains a known issue |
| xDS: a stale table adds no endpoint | No promise needs it, since last known routes include no seen stop. It would keep a local start unrouted |

No code changed.
