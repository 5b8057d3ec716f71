# K65: proxies keep a stopped instance behind SERVFAIL

**Found** by models that tested from the outside. After a restart in a network cut, HAProxy, nginx, Envoy and gRPC kept a local instance whose
stop the agent had acknowledged. So did HAProxy after its agent lost its table, while any owner was masked.

**Cause.** These clients keep their instances on SERVFAIL or silence. The agent gave that answer whenever the whole table was stale, and for an
empty stale app unless a history of queries said that the app had had routes. The history was lost at each restart, and a node that is
cut off accepts writes without renewing its table.

**Fix.** One rule replaces the history: once the table is published or restored, DNS and xDS give exactly the library's last known routes,
also if there are none. Before that, no interface shows a stop. The history of route sets and xDS's intersection with the previous assignment
are deleted.

Counting stopped rows as history was rejected, since a delete leaves no row.

**Cost.** An agent that has lost its table, and becomes ready while an owner is masked, tells proxies that the apps of only that owner have no route. They
used to keep them. Neither protocol can remove one instance and leave the rest unknown, and a seen stop ranks above a healthy route. A client with
two name servers no longer moves to the second when the first agent's table is stale.
[K69](../api/k69-no-route-from-incomplete-table.md) removed that cost for an owner whose agent is only restarting.

**Tests.** `proxies_keep_stopped_instance_after_restart_in_cut.py` and `haproxy_keeps_stopped_instance_behind_servfail.py` in `tests/faults`, with their variants, and
`an_unpublished_table_gives_servfail_and_a_published_stale_one_follows_stops`. Five tests of `zroute-dns` and `zroute-xds` required the SERVFAIL or silence
that causes the bug, and now require the last known routes. The proxy lab's step without a table now has an unpublished table.
