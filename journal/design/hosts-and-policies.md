# Hosts, named ports, sleeping apps and policies

## Problem

A proxy needed other sources than the table to map a custom domain to an app, to find a second port, to wake an app and to
spill over. The additions had to leave reader layout 2 readable for the libraries of 0.2.0 and 0.3.0, cost other rows no
bytes, and leave a plain pick as it was.

## Decisions

| Question | Rejected | Chosen | Cost |
| --- | --- | --- | --- |
| Where hosts and ports are stored | New fields: they change the wire, the columns, the log and the record, whose header has no spare bits. Reserved metadata keys: old proxies would show them | A trailer of the metadata bytes, which ends with 0xFF as no UTF-8 text does. Old decoders stop at the end of the map. Templates and dictionaries share it | An app's rows repeat its hosts, and so can disagree. The index takes their union |
| How `suspended` is stored | A third state bit in the record's header, which has none | A flag in the port word. Such a row is in no trie that an old reader searches | |
| Finding startable rows | A scan of the app's rows, which are not indexed. A second directory, for which the header has no word | A second trie in the same directory, under the app's hash with the low bit inverted. Both slots nearly always share a bucket, so a miss of one has loaded the other | Old libraries list such apps. A `starting` row takes a trie entry |
| The host index's root | A new header word | The unused bits of word 17, which only writers read | |
| Space for the host index | A reservation: a write of 32 hosts would need several times its size on every node | None. Without space the index is marked as incomplete, and answers other than an exact match are stale | |
| Two apps list one host | The first or the last wins: tables apply owners in different orders, and a tenant could take over another's domain | `Conflict` | One wrong row takes the domain offline |
| The wait for a route | A watch over HTTP, which needs the agent's API. Polling | One thread of each reader sleeps on a futex on the commit sequence, and wakes the callers whose app's stamp has changed | A system call for each commit that inserts a row. Behind an older agent the thread wakes every 100 ms |
| Policies in five interfaces | A wrapper in each | Fields of `Selection`. One search visits the sides of a split, then pools of regions, then tiers | |

A commit that moves a row between an app's two tries updates the one that gains it first. A reader could otherwise see an app
that wakes as unknown.

## Tests

`proxy_of_earlier_release_reads_new_row_fields.py` runs the proxies of 0.2.0 and 0.3.0 on a table with all three additions.
`example_proxy_fails_requests_of_edge_platform.py` routes by hosts, wakes apps, spills over and runs a canary under load.

## Measurements

Three runs on an idle machine, of `--example hosts` and `--example benchmark`.

| | Range |
| --- | --- |
| A host among a million: exact; by a wildcard; unknown | 340 to 440 ns; 397 to 495 ns; 214 to 354 ns |
| The same with a load average of 30, one run | 671 ns; 631 ns; 513 ns |
| Reopening a table of 500,000 rows with a million hosts | 1.0 to 1.2 s |
| A plain pick among apps of Zipf popularity, before; after | 2.58 to 2.76 million/s; 2.57 to 3.03 million/s |

A later profile found no cheap gain. Of a host lookup, 49% waits for the bucket and 31% for the entry. Prefetching the overflow bucket too gave 390 to 582 ns for an
exact host, against 410 to 517 without, in four alternating runs at a load average of about 70. A plain pick took 711 to 801 ns there, with two or three misses,
while the benchmark's control took 1,300 ns for three dependent loads.
