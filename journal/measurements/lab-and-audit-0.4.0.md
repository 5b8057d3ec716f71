# The lab and the stricter audit before 0.4.0

All runs used the `dev` profile on a machine of 32 cores that other tests kept over 93% busy, so they judge only correctness.

## 70 agents

One run of cd9cfd0e. `table=deleted` keeps the boot ID, so its rows stay routable; only the audit changes that ID.

```sh
zroute-lab run --nodes 70 --regions iad,sjc,gru,fra,sin,nrt,syd --rows 100000 --change-rate 1000 --lookup-rate 200 --seed 773 --settle-seconds 60 \
    --phase steady:duration=4 --phase restart:nodes=7,duration=14,table=deleted --phase cut:region=syd,duration=16,recovery=12 \
    --phase bulk-owner:rows=100000,duration=5,recovery=5 --phase restart:nodes=7,duration=12,table=deleted
```

| Check | Result |
| --- | --- |
| P1, P2, P6, P7, P8, answers match writes | Passed: 417,062 rows compared, 1,857,051 answers, 1,031 stops, 2 deaths, 70 equal digests |
| No route flaps | Passed |
| P3 | **Failed** from the bulk write on. That took 15.8 s, and small changes up to 9.9 s in the second restart. Before it, none took over 0.5 s without a cut |
| No stale tables | **Failed:** 46 times a route to a healthy owner became last known, all in the second restart. It was ready after 16.5 s, and the first after 2.6 s (medians) |
| P4 | Inconclusive |

Both failures point to the host. The agents got 3.7 to 5.7% of a core each in every phase, with or without the bulk write: under 4 cores in all, while the load average was 70 to 100.
The lab's own lookup threads were up to 1 s late, and so were 50% of the emulator's packets by over 2 ms. The second restart began while the bulk write was still being applied. An agent masks an owner whose stop is 4.5 s late
(K93), which fits the delays, but the logs do not name the reason for a mask. This was not confirmed on an idle machine.

## Audits

[The excuses](../test-changes/checker-exemptions.md#after-writer-ids) were narrowed first. Each run had 3 regions and 200 changes/s, and random faults include old, empty and corrupt disks and reboots.

| Agent | Seed | Agents | Faults | Violations |
| --- | --- | --- | --- | --- |
| cf1d9e40 | 7701 | 9 | 100 s of random ones, `health`, `fleet-restart` | None |
| cf1d9e40 | 7702 | 9 | 100 s with membership faults, `cold-start` | None |
| With the fixes of K199 and K230 | 7703 | 7 | 200 s, one a second, `health` | One flap: after its own pause of 18 s, a node masked an owner that was starting. That is no promise, and the checker now says so |
| The same | 3 | 10 | The third list of scenarios of `.ci/audit` | 6 answers and 2 replies: stops that kept their previous metadata on a full table, which is documented and was unknown to the checker |
| The same | 2 | 12 | `health`, `faulty-peer`, `most-of-region`, `isolation`, `full-tmpfs` | None |
| cd9cfd0e | 1 | 9 | 70 s of random ones | None |
| cd9cfd0e | 7703 | 7 | 120 s, one a second, `health`, `fleet-restart` | None |
| cd9cfd0e | 3 | 10 | The third list of scenarios of `.ci/audit` | None. P3 was inconclusive for the write of 250,000 rows |

Limits remained where a write was lost with every table (K27), in the unverified starts of cd9cfd0e, and for writes of the last moments before the loss of their owner's disk.
