# K40 on 8 cores

**Question.** On 8 cores, one write of `reboot_of_a_region_stalls_every_agent.py` takes 2 to 3.1 s, against its limit of 2. Does it wait for a core,
for the disk, or for the agent's own pass? The script's 23 agents hold 5 million rows each, and the answer needs the same machine with 8 and with 32 cores.

**Method.** A virtual machine with 32 cores ran the unchanged script on 5db11bde, alternately under `taskset` with 8 and with 32 cores. A real-time process read
the state and `schedstat` of the writing agent's threads every 10 ms. These are each run's three slowest writes:

| Cores | Write, s | `protocol` thread running, s | Runnable without a core, s | `log`, `history` and `api` threads |
| --- | --- | --- | --- | --- |
| 8 | 2.29 to 2.85 | 0.73 to 0.86 | 1.54 to 1.97 | Asleep; at most one sample in a disk wait |
| 32 | 0.77 to 0.89 | 0.69 to 0.73 | 0.00 | Asleep |
| 8 | 2.30 to 2.50 | 0.62 to 0.77 | 1.55 to 1.88 | Asleep; at most one sample in a disk wait |
| 32 | 0.78 to 0.84 | 0.63 to 0.80 | 0.00 to 0.02 | Asleep |

**Answer.** The write waits for the agent's own pass, which unroutes one owner's 250,000 rows in a single step of 0.7 s of CPU time. With 23 agents on 8 cores,
that thread gets a third of a core. The disk has no part in it. So the cause is in the agent: more cores only hide it.

**Second question.** With that pass in slices, does the script hold on 8 cores? And do the scripts of K1010 and K1011 hold at their full sizes, which need tens of GiB?

On 97fdb504 all hold. In three runs on 8 cores, the longest write took 0.45 to 0.52 s, of which the thread ran for 0.12 to 0.22 s. The scripts of K1010, also with `--heal`, and of K1011
ran once each, on 16 other cores.
