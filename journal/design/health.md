# Leases, checks and verdicts

A crashed instance stayed routed for ever when its orchestrator was down too, and once another app had its port, six proxies
sent that app every request. The options below were rejected by reasoning unless a figure is given.

## Where the settings and the verdict live

| Option | Outcome |
| --- | --- |
| Settings in a local file, and the owner writes `stopped` | An owner with an empty disk recovers rows that nobody checks. The client's `state` is overwritten, so its repeated write routes a dead instance again |
| Reserved metadata keys | Readers see them, they use the 1 KiB, and the table must parse metadata to route |
| Optional bytes in the row, with the verdict first | Chosen. The tag that told a delete from an upsert has a third value, and the record header counts the extra words, so a row without them has the bytes and the checksum that it had. Log format 1 is therefore a subset of format 2 |

The expiry and the check's result are separate fields. With one field, the renewal of an expired row would hide its failing
check. The cause (refused, timed out, a status) is replicated, so that `explain` works on any server, but a failing row keeps
its first cause, since a version for each new cause would defeat the damping.

## Races with clients

The first design kept leases on the `health` thread and wrote a verdict on condition of the row's version. A renewal takes no
version, so that condition cannot order a renewal and an expiry. Leases moved into the state machine, and verdicts are planned
between two client writes.

The second design read the row from the table, and waited while the row had a pending change. Clients that rewrite a row without
a break would have postponed its verdict for ever. Planned transactions now keep their encoding until they are applied, and a
verdict copies the latest planned content. The same lookup lets a client's write inherit the check's result.

A verdict takes a new version, which would lift a row from before a reboot above the minimum routable version. Such rows are not
monitored.

A verdict on a row from an old disk also outranks that row's lost stop, if the peers that hold the stop are cut off at the start.
Recording the version of the client's write in the row would let a recovery prefer the stop, but a peer that has already applied
the verdict no longer holds it. Withholding verdicts until a client has written the row again would end checks at every restart.
This case is open.

## Pauses and stalls

| Rule | Outcome |
| --- | --- |
| After a stall, every lease starts again | With a TTL of 60 s and one slow fsync every 30 s, nothing ever expires |
| After a stall, nothing expires for as long as it lasted | A busy owner with a slow disk is always just after a stall |
| A lease clock that ticks every 100 ms and advances by at most 200 ms a tick | Chosen. It needs no detection of stalls, and always makes progress. A tick waits until the write queue is empty and the writes before the previous tick are durable |

A check's timeout is four consecutive sleeps for the same reason.

Each failed log write that held versions opens an epoch, which every node handles. Verdicts therefore wait until the log has been
replaced. Publishing a verdict before its fsync would unroute an instance despite a full disk, but client writes with lower
versions wait in front of it, and peers would hold versions that the owner's disk lacks as a matter of course. It was not built.

## Timing of checks

The target is 2.5 s at an interval of 1 s. A confirmation at the next interval would take 2 s for a closed port and 2.5 s for a
silent one, before propagation. An immediate confirmation and a timeout of half the interval take 1.25 s and 2 s.
[interface-figures.md](../measurements/interface-figures.md#health-checks) has the measurements.

## Unspecified addresses

`0.0.0.0` and `[::]` are refused where a client's write enters, not in the validation that peers and replay share, because
logs of 0.1.0 may hold them. A stop is an upsert with the same address, so the owner accepts `draining` and `stopped` for a row
that already has it.
