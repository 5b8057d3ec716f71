# Heartbeats of a host whose clock has stopped

## Problem

A hypervisor can stop a guest together with its monotonic clocks. The guest then passes on its old heartbeats as new, since a link converted every age by
its latest clock offset. After a suspension of 20 s, a server that had died meanwhile was alive on every agent for 6 s, and the guest routed to it until
27 s after the death. In the simulator, 5 of 600 seeds with suspensions failed.

## Options

| Option | Verdict |
| --- | --- |
| A causal age: a second byte that is converted only to the send time of an earlier packet, with 128 such times for each link | Safe in a model, and not built. Each hop loses up to the interval of the packets in the other direction, so it needs the first age and a second timeout too. It slowed the model's restart from 0.05 to 1.35 s |
| The sender withholds its old times until a known peer confirms its clock | Rejected on paper. Two guests of one hypervisor confirm each other |
| A fleet-wide clock that merges by maximum | Rejected on paper. Each merge of two parts looks like a suspension |
| Convert each time by the offset that was known at that time | Chosen. It needs no byte, and loses nothing on a link whose offset is steady |

An echo bounds the offset from its time on, because a neighbor's clock that stops only makes later times look older. Extrapolating backward was the whole defect.
So a link remembers each rise of its offset, subtracts the later rises from a time, and takes no time from before its first echo.

A new connection to the same process keeps that history. Without it, `consecutive_pauses_of_a_server_and_its_only_relay_change_no_route` declared a death 10 ms before a usable heartbeat.

A link to a new process thus supplies a member only after that member's lag. That would delay every start, so for 9 s a start uses the earlier times as a presumption, which
it neither passes on nor routes by. With 2 s instead, `start_waits_only_once_for_an_owner_that_answers_no_query_in_time` failed, since its heartbeats take 7 s.

## The suspended host itself

A monotonic clock does not run ahead, so the clock of a known process measures the time that this host has lost. The host adds that to all lags. From 5 s on it masks each
owner until it answers. The path of an ordinary long pause does not fit: it freezes the routes because the table has expired, which here it has not.

| Attempt | Result |
| --- | --- |
| Two witnesses, so that one clock that jumps masks nothing on its neighbors | A host that first reached only one peer routed for 1.2 s more. One now suffices once the host's earlier links are silent |
| Witnesses last for 40 s, and idle links echo every 30 s | Seeds 5000075 and 5000344 masked all owners at a heal, long after the suspension. A witness now lasts 12 s from the last time that its clock matched, and idle links echo every 3 s |

Without a witness, the heartbeats expire within 9 s, and [stop summaries](stop-summaries.md) reveal the missed stops.

## Limits

- A node that starts just as the guest resumes can list the dead server as alive and masked for up to 9 s. It never routes to it.
- The seeds are simulated. With a QEMU guest, `tests/soak/suspended_guest.py` held in 3 of 3 runs, and showed the bug in its one run on 0.3.0.
- A heal returns a member only by a heartbeat that is later than the new link.
