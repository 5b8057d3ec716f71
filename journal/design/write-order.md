# An optional order of writes

**Problem.** A client sends `running`, gives up without closing the connection, and sends `stopped` on another. After a pause of the agent the two
are concurrent, and the first can win (K57). Only the request can say which came first. The order must need no client's clock, hold across deletes
and restarts, and never refuse a stop.

| Option | Why not |
| --- | --- |
| A client's counter or time for each row | A client that restarts needs a clock or a disk. The agent would have to keep the number of each deleted row, in the log |
| The highest version that the client has seen | The delete of a row that the abandoned write was to create takes no version, and neither does a repeated stop. Deleted rows leave no version behind |
| One counter that every stop raises | Any client's stop would refuse all other clients' starts, and a large write might never pass |
| A position that the agent issues, with the last stop of each row | Chosen |

**Design.** `api/stop_order.rs` gives each write that stops something the next position. A response carries the current one, and a request
one that its client had when it sent it. So a stop that is sent later has a higher position, and the agent refuses a start of that row.

Forgetting is always safe, because a position below the record's start refuses every start. That one rule covers the bound of 8,192 rows, a replacement
of all rows, whose deletes the API does not know, and a restart, which begins at a random one of 2^62 positions. So nothing is stored, and no format changes.
A client that reads the refusal has not given up, and repeats the write with the new position.

A `suspended` row is startable, so it is recorded as a stop and refused like a start ([K1204](../bugs/api/k1204-ordered-suspend-undoes-later-delete.md)).

**Cost.** Nothing is recorded until a request has the header. After that, a hash of each stopped id, and about 300 KiB. A client's first start, and its first after each of
those events, takes two requests. A transaction with both a start and a stop is refused whole.
