# Journal

Why the system is as it is: each entry has the problem, the options with their numbers, and what failed. An entry describes
the commit on which it was written. [`docs/`](../docs) describes the present.

| Directory | Entries |
| --- | --- |
| [`design/`](design) | One for each key decision. They are listed below |
| [`measurements/`](measurements) | Runs and their figures, failed ones included |
| [`bugs/`](bugs) | Cause and fix of each bug, in the areas of [`tests/faults`](../tests/faults/README.md#areas). Bug K28 is `bugs/*/k28-*.md` |
| [`test-changes/`](test-changes) | Changed assertions, with their reasons, and what the checkers exempt |

## Propagation

| Entry | Decision |
| --- | --- |
| [flooding](design/flooding.md) | Topology, redundancy and flush times |
| [random-relays](design/random-relays.md) | Hubs with standby links, against random relays |
| [shared-batches](design/shared-batches.md) | One encoded batch for many links, and what 0.4.0 costs beside 0.3.0 |
| [failover](design/failover.md) | Standby links, probes and reported lateness for a region whose hubs stop |
| [late-nodes](design/late-nodes.md) | Why a node that is short of CPU time is not replaced |
| [compact-items](design/compact-items.md) | Deltas, the compact form of live transactions, and the batch timers |
| [input-queue](design/input-queue.md) | Why data does not wait in user space |
| [slow-neighbors](design/slow-neighbors.md) | Bypassing a neighbor that is slow or does not serve |
| [transport](design/transport.md) | Datagrams for small changes, and streams for large ones |
| [overload](design/overload.md) | Why the fleet collapsed under overload |
| [catch-up](design/catch-up.md) | What a fetch of missed changes costs, and the wait of a start without a table |
| [sync-under-overload](design/sync-under-overload.md) | The share of a late node's time that sync gets |
| [congestion-control](design/congestion-control.md) | Rate control of the live class |
| [waits](design/waits.md) | Telling a client when every server routes by its write |
| [wire-extensions](design/wire-extensions.md) | What later releases can add without a new version |
| [bulk](design/bulk.md) | A change of 100,000 rows |
| [bulk-on-busy-hosts](design/bulk-on-busy-hosts.md) | The transport's window and staged transactions without spare CPU time |
| [bulk-streams](design/bulk-streams.md) | Large transactions as streams |
| [write-path](design/write-path.md) | Bulk writes and single writes, from the request on |
| [forwarding-before-applying](design/forwarding-before-applying.md) | Sending a large transaction before applying it |
| [columns](design/columns.md) | Encoding changes in columns |
| [apply](design/apply.md) | What a receiver pays for a change, and returning the memory of deleted rows |

## Repair and recovery

| Entry | Decision |
| --- | --- |
| [identity](design/identity.md) | Writer ids and one merge for all histories of a name |
| [reused-names](design/reused-names.md) | What protects a new server from the past of its name |
| [writer-retirement](design/writer-retirement.md) | Why no count of reboots ends a name |
| [migration-to-writer-ids](design/migration-to-writer-ids.md) | Converting the tables and mutes of 0.2.0 and 0.3.0 |
| [epochs-and-merge](design/epochs-and-merge.md) | Versions after a disk loss, and the merge rule, until 0.3.0 |
| [heal](design/heal.md) | Catch-up after a long partition |
| [snapshot-streams](design/snapshot-streams.md) | Snapshots in pages, and fair shares of the table |
| [batched-pulls](design/batched-pulls.md) | Fetches of many owners, large joins, and the limits of a fleet |
| [large-tables](design/large-tables.md) | Restarts, reboots and joins with 5 million rows |
| [restart-confirmation](design/restart-confirmation.md) | Confirming owners after a restart |
| [answers](design/answers.md) | Answers from an incomplete table, and what a restart remembers |
| [bad-updates](design/bad-updates.md) | Bounds on what a faulty peer can cost |

## Membership

| Entry | Decision |
| --- | --- |
| [heartbeats](design/heartbeats.md) | Failure detection by heartbeats |
| [stopped-clocks](design/stopped-clocks.md) | Heartbeats of a suspended virtual machine |
| [stop-summaries](design/stop-summaries.md) | How a node knows that it lacks a stop |
| [heads-in-heartbeats](design/heads-in-heartbeats.md) | Why heartbeats do not replace the queries to owners |
| [suspicion](design/suspicion.md) | The detector that heartbeats replaced |
| [starts-and-exits](design/starts-and-exits.md) | Reboots without a quorum, departures, and `zroute leave` |
| [unverified-rows](design/unverified-rows.md) | Rows from an old or empty disk, the two rules of the quorum, and what no design avoids |
| [live-boot](design/live-boot.md) | Outdated link records, and one link for each process |
| [cold-start](design/cold-start.md) | The start of a whole fleet |
| [control-plane-damping](design/control-plane-damping.md) | Why thousands of agents collapsed under overload, and the budgets that end it |
| [mass-restart](design/mass-restart.md) | The restart of most of a region |
| [key-rotation](design/key-rotation.md) | Rotating the cluster key without closing connections |

## The agent and its readers

| Entry | Decision |
| --- | --- |
| [agent](design/agent.md) | Threads and memory |
| [components](design/components.md) | The parts of the state machine |
| [log-durability](design/log-durability.md) | The log against fsync(2) and rename(2) |
| [checkpoint](design/checkpoint.md) | Other owners' rows on disk |
| [log-streaming](design/log-streaming.md) | Reading and writing the log in pages |
| [health](design/health.md) | Leases and health checks |
| [change-history](design/change-history.md) | The history, reverts, the removal limit and cursors |
| [write-order](design/write-order.md) | The order of writes that a client has given up |
| [host-index-backlog](design/host-index-backlog.md) | Bounds on the work, space and memory of the host index |
| [route-table](design/route-table.md) | The table in shared memory |
| [selection](design/selection.md) | Filters, and the order by key |
| [followers](design/followers.md) | Read-only tables without the cluster key |
| [hosts-and-policies](design/hosts-and-policies.md) | Hosts, named ports, sleeping apps and policies |
| [libzroute](design/libzroute.md) | The C interface and the Go package |
| [upgrade](design/upgrade.md) | Upgrading a fleet across wire versions |

## Testing

| Entry | Decision |
| --- | --- |
| [simulation](design/simulation.md) | The deterministic simulator and its checkers |
| [simulated-cpu-time](design/simulated-cpu-time.md) | Charging a small simulated fleet the CPU time of a large one |
| [causal-oracle](design/causal-oracle.md) | The checks of forked histories, and reverted hosts |
| [remaining-wrong-answers](design/remaining-wrong-answers.md) | The attempt or proof for each lost write and wrong route that remains |
| [restored-memory](design/restored-memory.md) | Virtual machines that are reverted or copied with their memory |
| [continuous-integration](design/continuous-integration.md) | The stages of `.ci/run`, and the build profiles |
