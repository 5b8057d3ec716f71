# Incomplete tables, and what a restart remembers

## The problem

Tried from the outside, 8c60425 gave fresh wrong answers in nine ways. They had two causes.

- The table had one bit of doubt, for all apps at once. So a node that lacked one owner's rows had to choose between failing
  every lookup and answering as if that owner ran nothing. Six timeouts of the start made that choice, and each ended in a
  fresh empty answer.
- A start threw away everything but the node's own log. A stop that only replicas held was lost when they restarted.

## Doubt for each owner

An owner's rows are now hidden, last known or routable, and one header bit says that rows may be missing. A lookup that finds
a live route reads nothing more than before.

| Question | First try | What was wrong | Kept |
| --- | --- | --- | --- |
| Which owners make the table incomplete? | Every live owner that is not confirmed | Each new server made every app without a route answer 503 for a round trip, on every node. Four agent tests saw it | Only an owner that may have rows: it has versions here, its answer names some, or the node has not heard its epoch |
| Are a returning owner's rows last known? | Yes, from the moment it is reachable | After a heal, old link records reach a server that died during the cut. The lab saw it in stale answers 15 to 19 s after its death | Hidden rows come back only after the owner's answer |
| When does a node believe a death? | After 7 s of contact with any peer | A death takes 6.5 s, so the first one in a new fleet gave stale answers for 0.5 s | After 5 s, the withdrawal timeout |
| Are an unmuted owner's rows last known? | Yes | They were as old as the mute, and the node had forwarded their stops | No |

With an honest incomplete table, the start no longer has to guess. One timeout of 3 s without a confirmed owner replaced the
six. That failed 3 of 9,500 seeds: with both hubs of a region paused, a healthy owner's answer took longer, and the first table
lacked it. So answers of reachable owners get 8 s.

A sweep of 200,000 seeds found 7 tables that wrongly counted as complete, with three causes.

| Seeds | Cause | Fix |
| --- | --- | --- |
| 4 | An unconfirmed owner with an empty epoch got its first versions from a transaction, which did not recompute its visibility | The first transaction recomputes it, as a merge does. So does an abandoned load, after it clears the replica |
| 1 | An owner returned while its only rows were saved outside the table | Saved rows count as rows |
| 2 | After a pause of under 5 s, the grace period kept a link working, so an isolated node verified a death | Verification needs an echo from the last 1.5 s. The grace period only keeps the 5 s of contact from restarting |

## The previous table, or a checkpoint

| Design | Survives | Cost | Why not |
| --- | --- | --- | --- |
| A lazy checkpoint of all replicas on disk | A reboot too | 40 MB written every few seconds on each server, or a second log | A stop that was shown after the last checkpoint returns as a last known route. That breaks P6 at every kill, to help only after a reboot |
| Copy the previous table into a new one | The agent | Two tables on the tmpfs, as before | A 14 MiB table does not restart on 24 MiB, and proxies change files |
| **Continue in the same file** | The agent | One store for each transaction | |

These three were weighed, and only the last was built. A replica without a gap saves one word, its watermark, after the commit.
Anything else rewrites a small record. The saved versions may lag the rows and never lead them, so a kill between any two stores
leaves a valid replica. A restart is then the same as the end of a long pause: routability is frozen, rows are updated in place,
and the table is renewed once the owners have answered. Without the freeze, each app would shrink to whichever instance was
confirmed first.

The node's own rows in the table are merged with the log by the code that recovers from a peer, in a private table, because
lookups must not see the old log's rows in between.

Skipping the query to the holders when the log covers the table looked safe, and is not: a process that started cut off from an
empty disk leaves a log that covers its table, and still lacks what peers hold.

## A dead owner's rows on a node without a table

Listing them could show a version going backward, since the node may have shown later ones before it lost its table. The first
try listed them if the fleet had never seen the node's name. Seeds 3948, 7478 and 571 broke P2 with that: a node that has lost
its disk and its table, among peers that have lost theirs, cannot be told from a new one. So such a node holds the rows and does
not list them. No route depends on it.

## The simulator

A host keeps its table across a kill, and loses it in a reboot, by a random deletion, and in most disk losses. Views are scanned
from the start of a process that resumed a table, last known routes count for P6, and a new checker fails a complete table that
lacks a live owner. New faults are a full table and a restart of the whole fleet with one old or empty disk.
