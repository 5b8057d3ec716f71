# The write path through HTTP and the command line

**Problem.** A 100,000-row change should reach the fleet in 2 s, and the time before the owner's commit adds to what its author
waits for.

**Method.** One release agent on loopback; rows with an IPv6 address and one metadata entry, 14.9 MB for 100,000. The old and new
programs ran alternately, three times each, on a shared 32-core AMD EPYC VM at a load average of 25 to 43, so the times are
noisy. Each figure is the median within its run.

| Step | Before, ms | After, ms |
| --- | --- | --- |
| One `PUT`, with `fdatasync`, from Python | 1.2, 1.3, 3.2 | 1.2, 1.0, 4.5 |
| `zroute put`, with the process's start | 7, 8, 10 | 8, 7, 12 |
| `POST` that rewrites 100,000 rows, until the reply | 510, 549, 623 | 428, 459, 562 |
| of which reading and parsing | 215, 235, 275 | 182, 195, 239 |
| of which the longest stall of the protocol thread | 140, 142, 165 | 112, 82, 164 |
| of which the log | 3, 3, 9 | 4, 4, 9 |
| `zroute apply` of the same rows as JSON Lines | 1,766, 1,584, 1,990 | 955, 1,381, 1,218 |
| of which the command's own CPU time | 1,307, 970, 1,480 | 507, 733, 620 |

Small writes are at the cost of the disk and of a process start. The worst gap was not the agent's parser, as expected, but
`zroute apply`, which took twice as long to prepare the request as the agent took to commit it.

| Change | Gain |
| --- | --- |
| `apply` encodes each entry as it is parsed instead of holding all rows, borrows its strings, and parses an object's fields once | Half of the command's CPU time |
| The change set builder allocates nothing per row, and validation sizes its set of ids in advance (measured together) | 15% of reading and parsing |
| The planner prefetches the rows that a write replaces, 1,000 at a time | 20 to 40% of the stall in two runs, none in the third |

The builder had been blamed for 45% of the parse. Removing its allocations gained far less: a profile is now flat, with about
40% in JSON, 20% in validation and 11% in the standard library's address parser.

## Planning in slices

The stall was first left in place, on the guess that 100 ms on one node harms nobody. A fault run disproved that: a node that ran
for 20 ms of every 200 ms was declared dead during bulk writes. Starvation multiplies a step's CPU time, and no hello is sent
during a step.

A write is now compared with the table 1,000 changes at a time and compressed one frame at a time. The partial plan is discarded
if the epoch or the next version has changed, since a failed log write or a recovery may have changed the rows. For a checkpoint
the protocol thread only copies the rows; the log thread sorts and compresses them. Both changes were measured together, three
runs each, at a load average of 28:

| Rewriting 100,000 rows | One step | In slices |
| --- | --- | --- |
| Longest wait for the protocol thread, ms | 109, 146, 105 | 11, 9, 7 |
| The same over three writes and a checkpoint, running for 10 ms of every 200 ms, s | 4.8, 3.6, 3.1 | 1.0, 0.8, 1.0 |
| `POST` until the reply, ms | 547, 457, 536 | 501, 479, 462 |
| `zroute stop` right after a write that triggers a checkpoint, ms | 17, 11, 14 | 72, 45, 54 |

A peer withdraws a link after 5 s, so the margin under starvation grew from almost none to a factor of five. No node was declared
dead in these runs of either version. The last row is the cost: the stop now queues behind the checkpoint's encoding, which used
to delay the reply to the large write instead.

## Not done

- **Slicing the two remaining passes over the owner's rows:** the copy for a checkpoint, and the search for the rows that a
  replacement deletes. The table has no iterator that survives a step.
- **Letting a stop overtake a large write that is being planned.** Writes keep their order, so it waits about 100 ms per 100,000
  rows before its commit.
- **Parsing on several threads, or while the body arrives.** It could save at most the 190 ms, once, on one node.
