# The heal, the bulk write and overload in 0.5.0

## Run 1: 750 agents on 20 hosts

**The question.** At the testbed's 38 agents on 8 cores, which functions take the time of a heal, a bulk write and an overload? One machine of 8 cores has
38 owners and no tunnels, so its profile says little about the work for each owner or the shared caches.

## Run 2: the share of sync

**The question.** Sync was made to yield because merges delayed live input on such hosts. Does its new share drain an overload faster there, without delaying fresh changes in a heal?

## Run 3: tolerance for late neighbors, with and without the share of sync

**The question.** Run 2 collapsed, and its control did not start. Do the changes to failover and to the window end that collapse, and is the share of sync a gain or a cause?
