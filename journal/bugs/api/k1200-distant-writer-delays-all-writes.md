# K1200 and K1201: a distant client's probes delayed all writes, and reverts failed

**Found by** a model that tested the fix of [K57](k57-abandoned-write-undoes-stop.md). No release has them.

**Symptom.** Beside 10 writes a second from a client 200 ms away, a local write took over 50 ms, and 90 of 120 healthy leases expired (K1200).
With clients 280 ms away, every revert got 409 `concurrent_write` (K1201).

**Cause.** A write kept its position in one queue for all rows while it probed its client. A revert planned from a snapshot that lacked the writes in that queue.

**Fix.** In `api/submission_queue.rs`, a write waits only for earlier ones that share a row with it. A replacement, a revert, a drain, a mute and a write of over
8,192 rows concern all rows. A revert that retries first holds back new writes, then waits for the queued ones, and only then takes its snapshot.

**Rejected.**

- Probing outside the queue, and again if a write of the same row came between: a distant replacement might never pass beside a steady local writer.
- A fixed array of locks by hash: a transaction of many rows would wait for unrelated ones.

**Cost.** An abandoned write is no longer ordered against later writes of other rows. Each write hashes its ids and inserts them into a set.
A write that concerns all rows still makes later ones wait for its own probe and the earlier ones, so a distant client that replaces all rows several times a second slows every writer.
A revert that retries delays writes by up to two round trips more.

**Tests.** `write_waits_only_for_earlier_writes_of_its_rows`, `replacement_drain_and_large_write_are_ordered_with_all_writes`,
`request_keeps_its_position_while_its_half_closed_client_is_probed`, and in `tests/faults/api`, `distant_writer_delays_local_writes.py` and `distant_writer_makes_reverts_fail.py`.
