# One mislabelled server reordered the regions

A region's RTT was the lowest of its links. A server in Tokyo with `region = "lhr"` gave London 1 ms.

| Option | Result |
| --- | --- |
| The median of the links | Two regions have two links, so there is no majority |
| The highest | A distant server that is labelled as a near region then moves that region back |
| Each node says whether it is within 5 ms of a neighbor of its region, and only such nodes' links count | Chosen. The wrong server is the one without such a neighbor, so a warning can name it |

A region with one right and one wrong server is symmetric. Running nodes keep their previous RTT, and the warning names both. A node that
starts without a table during that time takes the lower RTT. Two wrong servers in one location vouch for each other.

The larger link records changed the simulator's histories, which showed that
`hosts_that_lose_only_their_own_region_stay_routed_through_few_links` is marginal. Of 16 seeds, 1 exceeded its bound on links before
this change and 2 with it, seed 0 among them. With the record's `unknown_fields` added, its two seeds pass again, by chance. In a traced run,
the surplus links that stayed longest had fallen silent on the congested uplink, and a silent link always asks to be kept. That is not fixed.
