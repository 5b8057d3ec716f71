# Transport: live datagrams, input batching and congestion control

## Problem

Small changes must cross a 280 ms path under 1 to 5% loss with no added delay and little CPU. The same path must carry a
2.5 MB transaction in well under 2 s, and a region's catch-up through 100 Mbit/s without a queue in front of the small changes.

The figures are from a virtual machine with 32 AMD EPYC cores, with the alternatives run in turn; three values are three
runs. Lab runs use the 35-region method of [flooding.md](flooding.md). The others use this crate's `benchmark` example.
**Busy** marks runs beside other work that saturated the host. Variants without a flag were one-line edits.

## The live class

Lab, `--agent-argument=--live-transport=...`, floor 140.5 ms:

| Loss | Mode | p99 ms | Mean CPU % | Busiest | Cross-region kB per change |
| --- | --- | --- | --- | --- | --- |
| 0% | `noise` (default) | 153.2, 153.2, 153.5 | 3.8, 3.5, 3.8 | 15 | 9.6 |
| | `quic-datagram` | 153.2, 153.2, 153.5 | 9.0, 8.9, 9.3 | 33 | 11.0 |
| | `quic-stream` | 153.2, 153.0, 153.2 | 9.8, 9.1, 9.7 | 35 | 11.5 |
| 1% | `noise` | 153.8, 154.0, 153.9 | 3.9, 3.5, 3.9 | 14 | 9.8 |
| | `quic-datagram` | 153.5, 153.5, 154.0 | 9.4, 9.2, 9.5 | 33 | 11.2 |
| | `quic-stream` | 319, 350, 337 | 10.1, 9.6, 10.2 | 36 | 11.7 |
| 5% | `noise` | 154.5, 154.2, 155.0 | 4.1, 4.0, 4.2 | 16 | 18.3 |
| | `quic-datagram` | 154.2, 154.0, 154.5 | 10.8, 10.7, 10.6 | 36 | 19.4 |
| | `quic-stream` | 412, 410, 412 | 9.9, 9.5, 9.9 | 37 | 12.9 |

A stream repairs loss itself, but one lost packet holds back all later ones for a round trip. QUIC datagrams are as fast as
Noise and take 2.5 times the CPU, for acknowledgements and timers. The comparison favors Noise in one way: input batching
pauses for QUIC packets. Without it Noise takes 5.4%, and QUIC datagrams 1.7 times that. Noise was chosen. Its price is a
second library and a packet format of our own, with no cryptography of our own.

**Cipher.** AES-GCM was tried in place of ChaCha20-Poly1305. At 66,000 full packets a second it took 22.9, 23.3 and 23.7% of
a core against 25.3, 28.4 and 29.3% (busy), or 0.7 µs less for each packet. But the cipher is only 4% of a hub's protocol
thread, and AES-GCM needs a limit on packets per key. It was dropped.

## Input batching

The first guess was that CPU would go to encryption and QUIC's bookkeeping. A bare C loop showed otherwise: a wake-up from
idle cost 70 to 100 µs with `ppoll`, `epoll`, `timerfd` or a blocking `recv` alike, and the transport added about 10 µs. So a
node under steady input reads its socket at intervals.

| Interval | CPU %, 45 peers, 4,500 datagrams/s each way | Lab mean CPU % | Lab p99 ms |
| --- | --- | --- | --- |
| None | 15.1, 15.3, 15.2 | 5.3, 5.7, 5.4 | 152.8, 152.8, 153.0 |
| 2 ms (default) | 9.0, 10.3, 10.6 | 3.8, 3.5, 3.8 | 153.2, 153.2, 153.5 |
| 5 ms | 8.3, 8.4, 10.1 | Not run | Not run |

2 ms saves a third for 0.4 ms. In a profile of the protocol threads of 140 agents in four regions, half the time is then in
the kernel, with 27% in the two functions that switch and wake tasks. Decryption is 1%, and no function of the agent is above
3.2%. What remains to gain is in the number of wake-ups, not in the code for each packet.

## Congestion control

Loss-based control was ruled out on paper: at 1% loss and 280 ms, Reno's formula gives about 50 kB/s, and slow start alone
needs eight round trips for 2.5 MB. QUIC's window would also hold back datagrams. So it is disabled, and the transport paces
what it hands to QUIC by the queueing delay. quinn's Cubic and BBR were not measured.

| Transfer (busy) | Time, s | Sent / size | Added delay of datagrams, p99 ms |
| --- | --- | --- | --- |
| Bulk, 2.5 MB, 280 ms RTT | 0.24, 0.24, 0.25 | 1.03 | 1 to 4 |
| The same at 20% loss | 1.43, 1.71, 2.22 | 1.3 to 1.5 | 4 to 6 |
| Bulk, 20 MB through 100 Mbit/s | 2.33, 2.50, 2.97 | 1.2 | 100 |
| Sync, 10 MB, 200 ms RTT, 5% loss | 2.23, 2.23, 2.32 | 1.14 | 3 to 15 |
| Sync, 68 connections of 600 kB through 100 Mbit/s | 4.06, 4.12, 4.25 | 1.07 | 13 to 17 |
| The same, with the initial rate for each connection instead of each node | 4.60, 4.85, 5.03 | 2.0 | 103 to 106, and 3 to 4% lost |

Sharing the initial rate is what keeps a heal from filling the queue. Bulk starts at 200 Mbit/s to meet its deadline, so on a
narrower link it does fill the queue until the first feedback. That is a known cost.

The end of a transfer, as the p99 of the arrival times in ms, at 280 ms RTT:

| Variant | 2.5 MB to 34 peers, 1% loss | 5 kB to 200 peers, 5% loss |
| --- | --- | --- |
| Default | 597, 613, 557 | 1,167, 527, 517 |
| Retransmissions sent once | 825, 816, 905 | 1,161, 862, 1,104 |
| No PING after the last data | 553, 620, 710 | 1,171, 1,167, 1,191 |

The second copy saves a round trip. The PING helped small transfers in two runs of three. It first followed the data at once,
and now follows data and retransmissions after 10 ms; on a busy host the two could not be told apart.

Earlier versions failed in these ways:

- Bulk overflowed a capped queue on every cycle of growth. Growth is now derived from the queue that it may build.
- Sync's minimum rate kept a slow or widely shared uplink saturated.
- QUIC's ordered reassembly kept its peak allocation for the life of a connection, so streams are read unordered and
  reordered here. A connection now holds 27 kB after a transfer, and a seed's 256 hold 7 MB.
- Many small messages made QUIC's search of its send buffer quadratic, so they are copied into 32 KiB chunks.

## Review against the specifications

| Finding | Effect | Change |
| --- | --- | --- |
| Packets had 1,352 bytes with no path MTU discovery, against RFC 9000, section 14 | A 1,280-byte tunnel would pass hellos and drop every full packet | Packets have at most 1,232 bytes, which makes 10% more of them in a large transfer |
| Noise packets were accepted from any address, and QUIC packets only from the handshake's | After a change of source address, a link could look healthy while its channels were stalled | Both follow QUIC's rule |
| The library's default accepts six drafts of QUIC | Needless code was reachable before authentication | Version 1 only |

A second reading covered the later pacing changes and the 5 ms turn of the control stream. That turn leaves data in QUIC, which
closes a connection above 1,024 unread chunks. The guess was that a slow handler could now cause this. It does not with a
backlog of 5 MB at 20% loss, since quinn-proto 0.11.19 merges adjacent chunks first; a test now holds that. The reading did find
that ALPN had its own version constant, so a new wire format would not have changed it. Both are now `PROTOCOL_VERSION`.

Nonces, replay, amplification and data before authentication needed no change. The deliberate differences are listed in
[the transport's README](../../crates/zroute-transport/README.md#differences-from-the-rfcs).
