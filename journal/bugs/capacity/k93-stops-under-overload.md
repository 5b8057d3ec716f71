# Stops were late under overload

**Partly fixed.** Found by the model that measured [congestion control](../../design/congestion-control.md#the-backlog-of-stops). All figures are simulated.

**Symptoms.** With the command of `overloaded_links_delay_only_ordinary_changes`, where the stops fit the links, the slowest took 2.3 and 8.7 s in 2 of 20 seeds.
With that of `stops_beyond_the_link_capacity_cause_no_congestion_collapse`, about one seed in 15 dropped 300,000 to 600,000 packets instead of 70,000.

## Causes

| Cause | Evidence | Fix |
| --- | --- | --- |
| A node sent to its links in a fixed order, and a full queue drops the end of each burst. The last links lost their stops, while the others kept sending ordinary changes | In four seeds, all abandoned datagrams were those of the same two children | The order starts at a pseudorandom link. The transport no longer sorts datagrams by connection |
| Stops shared a pack with ordinary changes, and a pack needs all its fragments | The third row below | Stops have their own packs |
| Retransmissions of ordinary changes used the rate of waiting stops | Read in the code | They wait for the stops |
| NACKs and retransmissions followed the new data of their step, which had filled the neighbor's socket buffer | A stop between two hubs was repaired after 1.9 s | They go first |
| Congestion causes failovers, and each new link or subscription sent at the full rate for 0.8 s or more, which caused the next failover | In a collapse, most bytes were on links without a severe report | A new stream starts at the median rate of the severely congested links, if there are several |

| Slowest stop | Seeds above 2 s, of 20 | Maximum |
| --- | --- | --- |
| Before | 2 | 8.7 s |
| A varying order | 1 | 2.5 s |
| Also separate packs | 0 | 1.8 s |
| All but the order of repair, on a later history | 1 | 10.0 s |

In that last seed a stop had been left to sync, which gets nothing on a full link. The code had three ways for that, and traces of other seeds showed the first two.
All three were narrowed together, and the eight slowest seeds then took at most 1.7 s.

| A stop was left to sync | Now |
| --- | --- |
| The receiver gave up after ten requests, in under 1.6 s | On a congested link it asks for as long as the sender retains the datagram |
| One low report shrank the bound of the backlog | The bound is at least 1 MiB. With 256 KiB, a later history of that seed still shed stops and took 7.8 s |
| 32 incomplete packs of ordinary changes displaced its pack | The bound counts fragments, and equals the sender's retention |

On the build of the table's last row, the second command drops 42,000 to 76,000 packets in 25 seeds.

## What failed

| Attempt | Result |
| --- | --- |
| A backlog of 10 s for stops, alone | No change, since those stops were lost and not shed |
| No standby subscription while a link has a standing queue | One collapse fell from 618,000 to 228,000 drops |
| A severe report lowers the rate of stops by a quarter at most | No shedding, and the same delays |
| Heavy loss counts as congestion with fewer than 16 arrivals | No clear gain in 10 seeds |

**Cost.** A flush with stops has two packs, which compress slightly worse. A failover on a node with two severely congested links starts slowly, for about 2 s.

**What remains.** Where the stops nearly fill a link, the slowest still took 2.1 and 2.3 s in two of those eight seeds on the final history. That is not traced.
One of four seeds of the second command then dropped 165,000 packets.
If the stops alone exceed a link or a processor, they wait until the overload ends: 19 s for one of 10 s. Only more capacity changes that.

**Tests.** `link/overload_tests.rs`, `loss_of_ordinary_items_delays_no_stop_of_the_same_flush`, `no_ordinary_item_is_retransmitted_while_stops_wait_for_the_rate` and
`datagrams_of_different_connections_leave_in_the_order_of_their_submission`. Each failed without its fix. `repair_lasts_longer_on_a_congested_link` compares both durations. `stops_beyond_the_link_capacity_arrive_in_two_seconds` is expected to fail.
