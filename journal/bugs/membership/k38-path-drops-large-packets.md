# A path that dropped only large packets kept a stopped instance fresh

**Found by** a model that tested membership on real agents.

**Symptom.** The MTU between two regions fell to 1,200 bytes, and an owner stopped an instance in a transaction of 300 rows. The other
region gave it as a fresh route until the path was repaired, with no warning.

**Cause.** Hellos and heartbeats are small, so the link counted as working while it could deliver no rows. Peering never replaced it.

**Fix.** A link must also prove that it carries a full-size packet, as in IS-IS. Every 5 s a node sets a flag in its hellos, and the neighbor
pads all its hellos until the flag clears. If padded ones are lost, the link falls silent and the existing timeouts apply: another path
takes over, or the owner dies as in a cut. A full Noise packet was 11 bytes shorter than a full QUIC packet, so the transport now pads it to the same size.

**What failed.** The first version left out standby links. Their heartbeats then kept the owner alive and routed, with no link that could deliver its rows.
Padding every hello of a new link for one round trip added 0.1 to 0.2 copies to the heal in `missed_rows_cross_into_a_region_about_once_after_a_ten_minute_cut`.
Now only the first is padded, a node ignores hellos and heartbeats until it has had a padded one, and a standby link is tested only while it is in use.

If only one direction dropped large packets, the sender still heard its neighbor and kept sending heartbeats until the link closed. The stopped instance stayed fresh for 16 to 19 s.
A node now ignores a link's heartbeats once it has asked for padding for 1.5 s and heard no hello. Counting only padded hellos
killed healthy members on paths with a longer round trip, in two tests of the simulator.

**What remained.** Such a path counts as cut only after up to 7 s, so the script measures 13.0 to 15.3 s of fresh routes, where a full cut takes 7 s.
`--like-full-cut` shows that. Only padding every hello would remove the difference; that was not tried.

**Rejected, by reasoning.**

| Option | Why not |
| --- | --- |
| Mask an owner whose fetch makes no progress for 10 s | One large message stalls the control channel, and the node then never learns what it lacks. It also finds no other path |
| A timeout on stalled streams | A handshake has 1,200 bytes, so on some such paths a new connection forms and stalls again |
| Pad every hello | About 2.3 kB/s more in each direction of each link |

**Cost.** About 230 bytes a second in each direction of each link, computed. A new link whose first hello is lost works one round trip later.

**Tests.** `tests/faults/membership/small_path_mtu_keeps_stopped_instance_fresh.py`, also with `--one-byte-short`, and
`link_that_drops_only_the_largest_datagrams_stops_working`.

## The remaining 7 s

**Cause.** The test ran only every 5 s, whether or not a change needed the path.

**An attempt, since reverted.** Any live data on a link, received or missed, makes the next hello ask for padding. A bulk transaction is announced there, so that covers every change.
Heartbeats are ignored after 700 ms without a hello instead of 1.5 s. A standby link forgets its test while it is idle. The script measures 7.6 to 8.3 s in 12 runs, also in one direction.

**What failed.** With only the first part, some runs took over 10 s. Testing all links after data on any changed nothing. The heartbeats had come over a standby link
whose test dated from the start.

**Cost.** A link that carries changes now has up to 2.4 kB/s of padding, computed, and its hellos are lost as often as its full-size packets. An idle link costs what it did.

**Tests.** `--like-full-cut`, which was expected to fail, also with `--one-way`, and `live_data_requests_padding_until_a_padded_hello_arrives`.

**Why it was reverted.** The padding [filled narrow links](k310-padded-hellos-fill-narrow-link.md). The 7 s remain, and `--like-full-cut` was expected to fail again.

[Stop summaries](../../design/stop-summaries.md) have since ended the fresh routes within 5 s, and that case is now `--within-5-s`.
