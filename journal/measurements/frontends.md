# HTTP, DNS, xDS and watch: cost and conformance

The targets are 100,000 lookups/s per core over HTTP and DNS, and 5 ms at 50,000/s. Unless stated, figures are the median
and range of three alternating runs of `zroute-proxy-lab` with 400,000 ordinary rows, on a 32-core AMD EPYC virtual machine
that ran nothing else. Its host had other tenants: the same run varies by 30%.

## The floor

A profile of the API thread had 66% of its samples in the kernel, and the DNS thread 75%. On loopback a send also runs the
client's receive path. The benchmark therefore has a control, a thread that answers every request with the same bytes.
It reaches 91,000 to 130,000/s over TCP and 128,000 to 156,000/s over UDP. The target leaves about 2 µs for an HTTP lookup
and 3 µs for DNS. The table's own cache misses (`find_root`) were 4 to 5% of the samples.

Wrong guess: the first runs, on a host with a load average of 30 to 60, gave 30,000 HTTP lookups/s, and suggested a
threefold gap in the agent. The control fell with them, to 45,000 to 100,000. An A/B comparison there was useless.

## HTTP

Thousands of lookups per second on one thread:

| Apps | Before | Own address formatting | And no hyper |
| --- | --- | --- | --- |
| Skewed | 63 (45 to 67) | 64 (53 to 87) | 85 (74 to 93) |
| Flat | 78 (76 to 78) | 80 (69 to 93) | 94 (88 to 99) |
| 1 instance | 91 (85 to 92) | 75 (56 to 104) | 99 (93 to 102) |
| 100,000 running (8 routes) | 67 (59 to 69) | 63 (55 to 81) | 76 (75 to 81) |

- **Address formatting** without `Display` shows no gain above the noise by itself.
- **Answering without hyper** (`api/direct_lookups.rs`) gains 10 to 35% over the start. hyper builds a header map, a body
  and a response per request. The direct path parses with httparse, keeps the previous request's headers, and hands the
  connection to hyper at the first request that is anything but a successful lookup. The middle column sends
  `Content-Length: 0` to force that.
- **Two API threads.** During bulk writes one thread served 48,000 to 83,000 answers of eight routes per second, so at
  50,000/s it built up queues of up to 106 ms. Two serve 120,000 to 160,000/s with a maximum of 10 ms, which the control
  also has. They cost 15 to 20 µs at the median, because a request more often wakes a thread. Two is now the default.
- **The descriptor table.** The first case of every run had one stall of 20 to 40 ms, at first taken for cold caches. It came
  from opening 256 connections: each doubling of a multithreaded process's descriptor table waits for an RCU grace period.
  A loop of `dup` showed 33 ms at descriptor 256 and 19 ms at 512. The agent now grows the table at its start, and the
  first case's maximum was 0.4 to 6.4 ms in four runs with a quiet host.
- Not tried: io_uring, which needs unsafe code and saves only the system call entries, about 1% of the profile.

## DNS

hickory encodes the header, the question and the OPT record. The other records are written directly, because every owner
name is at a known offset, and hickory's name compression searches and allocates per label. Nothing is cached.

A review against the RFCs found five mismatches, each now with a test:

| RFC | Mismatch |
| --- | --- |
| 6891, section 7 | FORMERR for a bad OPT record had neither the question nor an OPT record, which tells a client that EDNS is unsupported |
| 6891, section 6.1.2 | hickory decoded options that the server does not implement, such as the client subnet, so their content could fail a query |
| 2181, section 9 | TC was set when the SRV records fit and only their additional records did not |
| 2181, section 4.1 | A socket on every address answered from the address that the kernel chose |
| 7766 | A TCP request of over 1,232 bytes closed the connection |

The third fix has a price: the server must write SRV records until they overflow by themselves, and then drops about a
quarter of them to make room for the addresses. Large apps went from a median of 87,000/s to 90,000 with all instances
running, and from 96,000 to 67,000 with 99% stopped, in ranges of 57,000 to 99,000. The estimate of how many instances to
read now uses the app name's length, but no gain from that shows above the noise.

Kept on purpose: a truncated answer has records, for HAProxy; and an answer of 256 instances over TCP has no TC flag, since
the client has no larger transport.

## xDS

With 64 streams on an app of 100,000 instances that changes 100 times a second, the xDS thread was saturated: every stream
read and encoded 1,000 endpoints, about 0.8 ms each time. Sharing the result between streams, by the app's stamp:

| | Cores | p50 | Maximum |
| --- | --- | --- | --- |
| Before | 0.98 | 46 to 71 ms | 86 to 188 ms |
| After | 0.27 to 0.41 | 14 to 16 ms | 28 to 31 ms |

The rest is the 25 ms poll interval. A notification from the writer would remove it, but the server would then need more
than a `Reader`, and pushes must be coalesced anyway.

The review against Envoy's protocol document and gRFC A27 found two faults:

- Endpoints were sent again only after the acknowledgement of their cluster. The protocol expects them while the cluster
  warms, which may be before that.
- The stamp was read only before the endpoints. An app without instances always has the same stamp, so an instance that
  started between the two reads and stopped before the next poll would have stayed in the client.

A27 asks for at least one endpoint in an assignment. An empty one is kept: grpcio accepts it, and it is the only way to
withdraw an app's last instance.

## Requests that failed although a healthy instance existed

`zroute-proxy-lab cases` reproduced each fault on release 0.1.0 first. The machine was loaded, but these are counts.

| Case | Before | Change | After |
| --- | --- | --- | --- |
| One of two instances refuses, 32 clients | Envoy failed 453 of 960 | Circuit breakers off | 0 |
| 1,500 requests at once | gRPC failed 476; Envoy and nginx failed too | The same; nginx's `worker_connections` | 0 |
| 1,000 gRPC channels | The 201st hung | No HTTP/2 stream limit, and a quota | All work |
| Weights 99 and 1, 3,000 requests | gRPC and HAProxy sent 1,500 to the light one | A locality per weight; scaled SRV weights | 39 and 29 |
| The nearest region refuses | HAProxy, nginx and Envoy failed all 960 | `backup.all.APP`; `retry_priority` | 0 |
| SRV targets of 5,000 instances after a restart | 24 of 256 resolved | The ID in the name | 256 |

- **Streams.** Raising the limit alone would have left one 25 ms timer per stream, and one process able to fill any limit. Now
  one task polls the subscribed apps and wakes only their streams, and a full quota evicts from its largest user. Users are
  told apart by `node.id`, because a process may have one connection for all its streams or one for each.
- **Weights in gRPC.** One locality per endpoint would also work, but turns round robin into a random pick for the usual app
  with equal weights. A custom balancing policy would depend on the client's language.
- **SRV weights** are scaled by 256 and not to the full range, so that HAProxy gets the rows' exact weights, and a start or
  stop does not change the other records.
- **The next region** is `backup.all.APP` because any new label before `APP` could be a region. For an app in one region it
  repeats that region: nginx logs an error for each NXDOMAIN, once a second. nginx could use `all.APP`, but its one backup
  tier would mix all regions, and a nearest region of 256 instances would leave it empty. Envoy's outlier detection was not
  used: with panic mode off, an app's only instance would stay ejected after it recovered.
- **Targets.** The name held only a hash of the address, which was searched for among 512 instances in an order that differs
  between processes. A full search costs milliseconds for a large app. A name that spells out the address needs no search, but
  would resolve after a stop, and for any address at all. The table can find an ID directly.

**Metadata on endpoints** about doubles an assignment. With 64 streams on an app of 1,000 endpoints that changes 100 times a
second, the xDS thread went from about 0.33 cores to 0.6, and the median delay from 14 ms to between 28 and 45 ms (one
run each, at a load average of 60 on 32 cores). The profile is mostly copies of the response. A first version also had the node's
name, at 38 to 41 ms, and it was dropped.

## A stale app

HAProxy, nginx and Envoy keep their previous set after SERVFAIL or silence, so neither simple rule works. SERVFAIL for every
stale app preserves an instance that the node has seen stopped. Always answering with the last known routes empties a backend
when the agent has lost its table and the proxy has not.

Last known routes, if there are any, are always right to send. The hard case is a stale app with none, which is either unknown
or has just lost its last instance. The table cannot tell which, since a delete leaves no trace. `HistoryReader` can: it
remembers the apps that were in the table at the start or have been answered since, and a route leaves the table only when the
node has seen it end. Rejected:

- One flag, "the table was once complete". It denies that an app exists while its only owner is still being fetched.
- Tombstones for apps in the table. They cost every node space after a bulk delete, also nodes without DNS or xDS.

What remains: an agent that lost its table, and learns of a stop but of no running instance of that app, answers SERVFAIL until
its table is complete. The proxy may hold both the stopped instance and a running one of a missing owner, and neither protocol
can remove one without naming the other.

A wildcard cluster subscription has the same problem, since absence deletes a cluster. A reconnecting Envoy names its clusters
in its endpoint request, so the list waits for that request and includes them until the table is complete.

## Sockets across a restart

Caddy resolves as requests arrive, so it fails them while the DNS port is closed. Socket units would repeat each address outside
the settings. As the package's default they would open DNS and xDS for everyone, and the API on a port that an operator may have
moved. With systemd's file descriptor store the agent binds what its settings say and inherits it by the same protocol, for one
line in the unit.

Keeping the socket is not enough, since the new process would answer the queued requests with SERVFAIL before it is ready. It
leaves them queued until then, for at most the 5 s after which a table is stale anyway.

## Watch

A change reaches 64 watchers in 1.2 ms at the median, and in 3 ms during bulk writes. Two costs remain:

- A snapshot of one app scans every row on the protocol thread, owner by owner: 55 ms at 900,000 rows. The table indexes
  only running rows by app, and a watch must list the others too.
- While anyone watches, every change is copied for the watch thread, which filters it. With the reading of the
  request bodies, that is 0.2 cores at 200,000 changes/s.

## Found on the way

The load test of the example proxy failed with 507 for a small write: an owner counted the applied part of a bulk write
both in the table and as pending. It now tracks the planned size instead.

At 2,000 requests/s the same test failed because the generator left most connections unused until the proxy's 30 s idle
timeout closed them. It now uses any connection that has been idle for 5 s.

Open: the example proxy has a tail of 60 to 80 ms in some phases without a fault. The growth of its descriptor table, or of
the test backends', is an untested guess.
