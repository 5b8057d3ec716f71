# Simulator seeds after writer ids

`zroute-sim run --first-seed N --max-hosts 10`, which skips larger fleets. Half of the seeds draw from all ten extra kinds of fault. The 4,800 seeds of CI have all sizes, and pass.

| First seed | Seeds run | Failed | Use |
| --- | --- | --- | --- |
| 5000000 | 27,692 | 10 | It guided one attempt, described below |
| 7000000 | 48,557 | 20 | It guided no fix |

15 of those 20 revert a virtual machine's memory, which the simulator of 0.3.0 could not do. So the rate is not comparable with its 24 of 200,000, which also had larger fleets.

| Check | With a revert | Without |
| --- | --- | --- |
| Durability | 7002991, 7048679 | 7053650: a fenced process exits once one peer has its writes, and that peer loses its disk 1.5 s later, as in K27 |
| Stops | 7026930: rows of an earlier boot | |
| Quarantine | 7020270: a stopped row that no client wrote | |
| Convergence | 7023535, 7065677 | |
| Answers | | 7062424: a rebooted owner writes within 40 ms of its readiness, before a peer has its record. The peer's table stays complete meanwhile |
| Healthy routes | 7008658, 7016930, 7020356, 7021638, 7028211, 7042652, 7053476 | |
| Propagation | 7000272, 7060375 | 7000380 |
| Starts | | 7043341. In 7027971 a start finds its own name alive after a peer resumes from a suspension |

Only the two with a cause were traced. From the first range, 5001013 and 5039097 are the expected failure of K604.

## A drain just after a revert

In 5032553 a drain just after a revert is lost, and the host stays routed. d61458f4 made an owner repeat each drain or mute that a peer lacks although it has seen its dot.
That seed passed, but in seed 413 a healthy host then stayed unrouted, so the change was reverted. The likely cause, not traced, is that it repeats an older drain over a later undrain.
5032553 is an expected failure of K604. The sweep from 7000000 was not repeated after this revert.
