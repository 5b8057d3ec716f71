# What the fixes of 0.5.0 cost

## Lost data, connections, hosts and freshness

5db11bde and d9e69974 ran alternately, three times each, as `release` builds on an otherwise idle virtual machine with 32 AMD EPYC cores. All six runs passed the lab's checks.

```sh
zroute-lab run --nodes 56 --regions iad,sjc,gru,fra,sin,nrt,syd --seed 3401 --lookup-rate 5000 --lookup-nice=-10 \
    --phase steady:duration=8 --phase steady:duration=6,rate=20000 --phase idle:duration=1 \
    --phase bulk-owner:duration=2,recovery=1 --phase bulk-spread:duration=2,recovery=1
```

| Median (range) | 5db11bde | d9e69974 |
| --- | --- | --- |
| p99 to 99% of nodes at 2,000 changes/s, ms | 148.2 | 148.2 |
| At 20,000/s | 149.8 (149.8–150.0) | 149.8 (149.6–150.2) |
| 100,000 rows from one owner, from the request, ms | 952 (911–987) | 861 (828–1,094) |
| From all owners | 528 (506–565) | 576 (456–580) |
| CPU time of the whole run, with the load generator, s | 366 (360–370) | 370 (354–387) |

No difference exceeds the spread of the runs. In the last run of d9e69974, the machine's cores waited 13 s for the host, against at most 5 s in the others.
This load has no hosts, leases or remote clients, so it does not show what their fixes cost. Memory was not compared.
