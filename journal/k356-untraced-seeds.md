# K356: untraced simulator seeds

**Found by** models, in sweeps of new seeds. None was traced or run on real agents, and no fix was tried.

| Seed | Violation | At fd8db26 |
| --- | --- | --- |
| 249230703 | P2: after a start from an old disk, a deleted row is listed again, unrouted. Perhaps K23 | Fails |
| 249300828 | A healthy server's route is only last known. Perhaps K139 | Passes, with another history |
| 250000776 | A node has no fresh table after 20 s with a path to a fresh one | Fails |
| 260009727 | P3: a write behind a large one takes over 2 s on uplinks of 10 Mbit/s | Passes, with another history and a weaker checker |
| 249235847, with `duplicate-name,clock-step-with-disk-loss` | A healthy server counts as dead | Not run |
| 249217718, with the same faults | P3 | Not run |
| 240030109, 251001403 | A healthy server is masked 20 s into a large fleet's start. Probably K99 | Fail |

**Tests.** `untraced_seeds.rs` expects the first six to fail. A change of the protocol changes a seed's history, so a test that then passes proves no fix.
