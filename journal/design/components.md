# Components of the state machine

## Problem

`Node` had about 30 crate-visible fields, and about 40 files extended it and reached all of them. Suspicion, startup and
fetches had no unit tests, and no second failure detector could be built beside the first.

## Design

Eight components in layers (the table is in `ARCHITECTURE.md`). A component calls lower ones through a `Context` of
borrows, and tells higher ones by an event or a return value. `Node` dispatches the events before the next input or task.

| Question | Choice | Rejected, without being built |
| --- | --- | --- |
| Only events between all components | Direct calls downward | A fetch or a forwarded item needs many answers from the replicas and links at once. Each would have been a round through `Node` |
| When the store's events are dispatched | After each transaction | After a batch: a gap that the next transaction closes would no longer start a fetch, which changes wake-ups and so the traces |
| Who holds `Confirmation` | The store holds the state, the synchronizer the open queries | All in the synchronizer: visibility derives from it, and each live change reads it |
| How the store learns liveness | A copy of the verdict, set by `Node` | A reference to the detector: the store would depend on the link map |
| Per-member state | One `OwnerMap` each in the store, the topology and the detector. The region is in the first two | One shared record: the live path reads only the store's part, and the index by id as before |
| Per-link state | Queues of the bulk class and of sync moved to their components. A link's cross-region role stays in the link | A map of roles in the topology: one more lookup for each link and item |

The flooder therefore also uses the store, and the synchronizer reads times of death from the detector. The detector takes
no link events yet, only whether any link works. `Timer` is still one enum, and a component may wake another's task.

One output differs, and no packet: a `Rejected` event now follows the other events of the same step.

## Evidence

`zroute-sim run --seeds 10000 --fingerprints`, sorted, is identical before and after: 9,996 equal hashes of all packets and
their times, and the same message for the four seeds that fail on both sides (3949, 5908, 6565, 9932).

`examples/receiver`, before and after. The machine was at a load of 65 on 32 cores, so the times show only that noise
exceeds any difference. Cachegrind (simulated, one receiver, 1 MiB last-level cache) counts the whole run, with its bulk cases
and its workload generator.

| | Before | After |
| --- | --- | --- |
| Steady case, ns per row, three concurrent pairs | 2,713; 2,073; 3,023 | 3,007; 2,105; 3,072 |
| The same, three alternating pairs | 6,040; 3,617; 2,054 | 5,273; 2,522; 2,700 |
| Instructions | 10,256 million | 10,222 million |
| First-level data misses | 39.62 million | 39.68 million |
| Last-level data misses | 14.31 million | 14.32 million |
