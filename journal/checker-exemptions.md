# What the checkers exempt

A model that reviewed 26a8a18 listed 30 weakened tests and exemptions, W1 to W30; [test-changes.md](test-changes.md) has their origins. Another model
went through them after the fixes. An exemption is "argued" if no design avoids the case. It is a "gap" if it is wider than any such argument, or hides a known issue.

## Audit

| | Exemption | State |
| --- | --- | --- |
| W1 | A write may be lost with its owner's disk and table | Narrowed: tables that are lost one after another no longer count if one outlasted the recovery. The rest is argued in [K27](k27-every-copy-destroyed.md) and [K13](k13-start-without-quorum.md). Gap: the holders of an unsampled row are inferred from faults |
| W2 | An answer may precede its write by the clock error | Kept, since hosts' clocks differ by that much. The planted test now covers a delete too |
| W3, W5 | Late changes on a saturated host and a few slow lookups are inconclusive | Gap. The audit cannot tell whose load it is. `.ci/audit` fails if P3 is inconclusive, and accepts that for P4 |
| W4 | P3 is not judged near a network fault, above 20,000 changes/s or for an impaired owner | P3 is promised for a healthy network. The other two are gaps |
| W6 | Flaps after a slow restart, under two faults, or during a large fetch | Kept. Two silences can add up to one that P7 must take for a death, and a node cannot route rows that are still in transit. Gaps: it covers any two faults, and it times a restart to its readiness, since it cannot see when peers are reached |
| W7 | No query lacked EDNS, and a stale NXDOMAIN is a limit | Half of the queries lack EDNS again. An unmarked NXDOMAIN is a violation, and so is one for a last known route. The marked one stays a limit, argued in [K69](k69-no-route-from-incomplete-table.md) |
| W8 | Fresh empty answers under combined faults; an exit at a start during a disk fault | The second is removed. The first is a gap, as W6 |
| W9 | A recorder started agents before their predecessors had ended | Fixed: it waits for the lock of each data directory |
| W10 | Untested features | Gap in the audit. The simulator's random scenarios now have mutes and corrected drains, besides replacements and purges |

## Simulator

| | Exemption | State |
| --- | --- | --- |
| W11 | P2 and P6 forget a write that the owner's disk and the observer have both lost | Narrowed: not if a node has the row that both starts must have found. The rest is K27 and K13. Gap: a held delete does not count |
| W12 | Rows may vanish after two disk losses and a delete | Removed. After two disk losses and a delete, a row may instead be kept in doubt and unrouted, which is the remainder of K23 and K24 |
| W13 | A first table is checked only after 10 s of healthy network; rows on an unwritable disk and unfinished loads are exempt | Kept. Argued in K13 and [K89](k89-incomplete-last-copy.md). Gap: any link fault suspends the check, also one off the holder's path. P2 and P8 still require the recovery later |
| W14, W15 | The 2 s of P3 and healthy routes are not checked where faults meet | Gaps, as W4 and W6. A downtime of 3 s leaves a restart 1 s of its 4 s to reach its peers |
| W16 | A group could stay stale; nodes that nobody can dial are left out; a disk fault or purge restarts P8's clock | The first is narrowed to a lone node, and to nodes that all have empty disks and so need `bootstrap`. Without an address there is no connection, a failed disk opens no epoch, and nodes purge by their own clocks. Gap: the last two restart the clock for all owners |
| W17 | Injected delay extends P7; duplicate names are skipped | The first is kept: a packet that arrives after a cut looks like one of a live owner. The second is narrowed: in random scenarios all checks apply until the clone has joined, it must not join beside a healthy fleet, and connected namesakes must not both go on |
| W18 | A row may be `stopped` after a lost stop | Kept. It needs a client's later stop or delete of that very row, so P6 demands it of any node that saw that. Gap: the checker does not ask whether one did |
| W19, W23 | Large tables are scanned every 250 ms; CI has 4,800 seeds | Gaps, for run time |
| W20 | Missing faults; `--force-loads` omits two checkers | The faults are added, see below. The omission is a gap |
| New | A start without a table in a minority need not become fresh | Argued in K13. Gap: it also covers a start that has a regional quorum, which only `quorum.rs` checks |
| New | A row may vanish or be unrouted after both a removal and a disk loss | Argued in K27: the removal has purged the last copies |
| New | An owner whose table is full need not show a write when it acknowledges it | Its answers must be stale meanwhile, and it must show the write once it has space |
| New | An owner need not be routed for 20 s after its unmute | The node must first hear whether a correction is on its way, and its answers must be stale meanwhile. Gap: that takes one round trip on a healthy network |
| New | An owner may be last known on a node that has lacked its latest epoch | The cost of K35. Gap: only P8 bounds its duration |
| New | A withdrawn row need not be routed | Kept. It needs a client's later stop or delete of that row, and P8 requires the withdrawal to end |
| New | An owner's order is not checked once it has begun a run below an earlier one | Argued in [K15](k15-lost-write-wins-with-clock-behind.md). It needs a lost disk, a backward clock step and no holder that the start must have found. P8 still applies. Gap: it lasts for the rest of the run |
| New | A restart at a new address without a table counts as a long outage | Gap, for [K160](k160-new-address-without-table.md) |

## Other tests

| | Weakness | State |
| --- | --- | --- |
| W21, W22 | One seed, while others fail | See [K93](k93-stops-under-overload.md) and [K101](k101-second-copies-in-a-heal.md) |
| W24, W28, W29, W30 | Added waits, a timeout of 120 s, narrow fixtures, the lab's loading order | Unchanged |
| W25 | `abandoned_loads` was only printed | Both tests require a rollback |
| W26 | 2.5 MB to 34 regions in 0.4 s was reduced to one region | Restored, and expected to fail. It needs 85 MB in flight before any feedback, while the next test forbids overflowing an uplink of 500 Mbit/s, which the sender cannot yet tell from an unlimited one |
| W27 | `wait_for_routes` waits through stale answers; the corrupt-log test passed without saved members | The tests of checks on a single agent fail at any stale answer again; the other callers are a gap. The agent with the corrupt log restarts at a new address, so that its peer cannot dial it |

## The added faults

They found K160 to K166. Kills inside a step, mutes and changes of region found nothing.

They are drawn from a second random stream, so the seeds below 10,000 keep their schedules. Three of their first failures were the simulator's own:

| Failure | Cause |
| --- | --- |
| A route to a deleted row after a kill | An anonymous table moves when it grows, and the kill came before its readers had followed. A file does not move |
| Starts that took over 20 s | The page size ignored large replacements, so 200 rows took 100 round trips |
| Fleets that never merged | All hosts had changed their addresses, or the bootstrap host had moved with an empty disk and no running seed |
