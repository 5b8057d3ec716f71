# A reverted virtual machine keeps a live peer masked

**Found by** a model, with `tests/soak/reverted_guest.py`. It showed in 2 of 3 runs of up to four reverts.

**Cause,** inferred from the fix. The guest resumed its QUIC connections from the snapshot. A peer does not repeat stream data that the abandoned run has acknowledged, so
that stream stayed behind a gap. Hellos are Noise datagrams, which passed again once the guest's nonce had caught up, so the link looked healthy.

**Fix.** Each Noise packet echoes the highest accepted nonce, for 4 bytes. A side that has not used that nonce closes the connection. Then 4 of 4 runs held, and each
guest's log counted ten such closures by the first of its fourth revert, which is every link in each of the first three.

| Other option | Why not |
| --- | --- |
| The peer closes on a repeated nonce | The network can duplicate a packet, and anyone on the path can replay one |
| The echo in hellos is ahead of the clock | Standby links have no echo, and a hypervisor may advance the clock |
| The VM generation id | It needs the hypervisor's support, and a recent kernel to reach a process |
| A timeout for a stream with a gap | It misses the other direction, in which the peer discards new data as duplicates |

**What remains.** The packets before the peer's first one reuse nonces, in Noise and in QUIC. A guest that sends more datagrams in that time than the abandoned run did is not
detected. With `quic-datagram`, only QUIC's check for an acknowledgement of an unsent packet applies.
