# The lab's mixed load keeps addresses

Since 69dd22a8 a state change keeps its row's address and metadata, as orchestrators do. A new address counts as a stop, so the earlier load consisted mostly of stops.

| Check | Change |
| --- | --- |
| P6 by a route alone | Only a quarter of the rows encode their write in a route. The others rely on the check of versions against listings |
| The final comparison | It compares content instead of generations |
| Three unit tests: the round trip of addresses, and two of P6 | Adapted to that encoding |

[Reviewed](review-speed-work.md).
