# Tests changed with K844

| Test | Change | Reason |
| --- | --- | --- |
| `drain_that_the_disk_lost_returns_from_peers_across_a_partition` | During the partition it expects no route instead of the drained owner's routes. It now also asserts that the drain is absent before the heal, and on all hosts after it | The earlier expectation was the wrong route of K844: the peer's disk names the holders of the drain, and they have not answered |

A model that did not write the change has read it. It is stricter: the earlier assertion required routes to an owner whose drain was acknowledged.
