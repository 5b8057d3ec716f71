# Bad updates: what a faulty peer can cost

## Problem

The first version validated transactions in one place and gave each queue a bound, usually as a count of items. The question
was whether a member with the cluster key and a bug could still exhaust a neighbor's memory, stall it, or make it pass the
damage on. Every buffer, index and subtraction that peer bytes reach was reviewed, and each suspicion became a test against a
scripted neighbor before anything was fixed. Of the first 50 tests, 26 failed.

The part that the design describes held: an invalid transaction was never applied or forwarded, and no input caused a panic.
The defects were in valid-looking input and in sync.

## Defects

| Input | Before | Fix |
| --- | --- | --- |
| Five snapshots of disjoint versions, with a budget of 1,250 rows | 5,000 rows stored: added rows were computed as the snapshot's rows minus the replica's | Count the rows sent, less those replaced or dropped |
| The answer to a repair of corruption | No budget at all | The same check |
| Six transactions of 100,000 rows at once, with a budget of 312,500 | 600,000 rows: each was admitted before the others had stored anything | An owner's large transactions start one after the other |
| Upserts and deletes above a permanent gap, or snapshots of tombstones | Tombstones without bound, since a delete of an existing row always passes | A new row counts as a future tombstone |
| Snapshots with different gaps | 30,000 ranges, which peers would reject in this node's own snapshots | Check the union |
| 2,000 snapshot queries in one message | Each built a snapshot | A work budget for each link |
| Repeated link map requests, subscriptions, unrequested snapshots | Each was served; 4,000 hellos allocated 352 MB | The same budget |
| Fetch requests, relayed messages and fetch targets with 16,000 ranges each | 157, 63 and 31 MB retained by the tests' inputs: the queues counted items | Bounds in ranges or bytes |
| A flood of messages for a third node | The relay's batch could exceed the channel's limit, or its backlog close a healthy link | Relayed messages are dropped first |
| An invalid snapshot for a third node, an oversized notice, an epoch of 2^64 - 1, a padded transaction | Forwarded | Checked at the first node |
| A record or snapshot under the node's own name, near the limit of sequences or versions | Its own later records or versions were above the limit, so peers would reject them | Such claims are ignored |
| Endless link records or notices | All flooded to the fleet | A rate for each member |
| 50,000 bad datagrams, then one from another peer | The first 4,096 filled the event queue | A rate for each source and reason |
| 96 MiB of 9-byte list items | Decoded whole. At the channel's limit, 12-byte items would take about 3 GB | 16 MiB of structure in a message |

One defect needs no faulty peer. The reply to a digest lists every differing owner's version set, and nothing kept it within the
control channel's 4 MiB. An owner has up to 48 ranges of about 9 bytes after many restarts, so a node that joins a fleet of
10,000 could never have received the reply. A control message above the limit now goes on the sync channel.

## Options

**Bounding the decoder.** A length limit on each list would have to be repeated for every new field, and does not bound nested
lists. Postcard reads numbers and tags one byte at a time, and strings in one piece. So a counter of single bytes bounds every
list at once, and leaves a snapshot's rows free. The largest valid snapshot needs about 8 MB of structure.

**A neighbor that sends too much.** Closing the link at the first rejection was not tried: a faulty owner's later
transactions must go on, and a path that corrupts packets would flap. Requests above the work budget are ignored, because
their senders repeat them. Messages above the message budgets close the link, because a reply that is dropped from a
reliable channel costs a 20 s timeout.

**A rate for valid bulk transactions** was rejected. An owner's rate is a setting, so no receiver knows what is too much.

## Wrong guesses

The ratio limit of 32 seemed to make decoding cheap enough. Measured on one thread of an EPYC virtual machine under heavy
load, with the test profile, three runs each:

| Message | Encoded | Peak heap | CPU time |
| --- | --- | --- | --- |
| A snapshot with 399 MiB of zeros | 13.1 MB | 798 MiB | 1,015 to 1,043 ms |
| 1.4 million routed messages | 0.52 MB | 207 MiB | 335 to 339 ms |
| 79,000 version sets | 0.52 MB | 174 MiB | 238 to 247 ms |

The transport reads 1 MiB of a stream in one turn, so endless input of the second kind would have held the protocol thread
for 0.7 s in every iteration. A budget for each link would not help, since the peer reconnects. The budget for decompressed
bytes therefore follows the neighbor's id. The single step of up to a second remains; decoding in slices would remove it.

The first rate for notices counted only bytes, and passed 16,820 small ones in half a second. With a base cost of 128 bytes
it allowed 400 a second, which is the rate at which the whole fleet starts to delay its records. It is now about 60; a correct
member sends at most about 30.

The log's limit of 10 lines in 10 s was met by ten repeats of one entry, so a new kind of rejection was never logged during
a flood. Repeats now get two of the ten.

Two inputs of the test with real processes had a message's variant number as a literal, and decoded as another message after
a change of the wire format. They are now built from the encoder. The assertions did not change.

## Do the budgets affect correct peers?

With every rejection printed, 2,000 simulator seeds showed none but damaged packets and the planted invalid transactions. A
simulated fleet of 600 nodes showed none in a cold start, under load at 1% loss, and through a cut and heal. Larger fleets
were not checked for this.

## Fuzzing

Two runs of 7 and 10 minutes for each target, after the fixes, found nothing: 13.7 million inputs for the wire decoders,
5.4 million for the log, and 474,000 sequences for a node. A fuzzer cannot find a checksum, so the targets add good ones.

The node target also checks that everything the node sends is valid. That check, as a property test, failed before the fixes
on a snapshot that the node served. Inputs of 4 KiB cannot reach the defects of volume above; the review found those.

## The decoder against zstd.h

`ZSTD_decompress` takes any number of frames, skippable ones included, and the code assumed one. So an owner could pad a
transaction up to its decompressed size, and every relay forwarded the padding. Worse, `zroute-audit` enables the crate's
`legacy` feature, which Cargo unifies: an agent from `cargo build --workspace` would decode formats that one from `-p zroute`
rejects, although validity must be the same everywhere. A frame must now start with the standard magic number and end where
its length prefix says. The test covers skippable and concatenated frames; no legacy frame was built. The decoder is
single-pass into a buffer of known size, so a frame's window size allocates nothing.

## Many expensive requests in one poll

The test with endless input failed once at the lowest priority on a saturated machine: the agent's table became stale. The work
budget bounds a neighbor's requests per second, but its whole burst could run in one poll, with no hello or renewal between
them. Timing each iteration of the protocol thread showed up to 431 ms of CPU time, which is 5 s at under 9% of a core.

A turn of the control stream now ends after 5 ms. Checking the time between chunks of 2 KiB gave 399 ms, because the requests
compress so well that one chunk holds dozens. Checking after each message gives 186 ms, the cost of one message of 20 snapshot
queries. The work of one message is still not sliced.

## A quarantine delayed the owner's other changes

An owner answered each report of a quarantine with an epoch, and a receiver refused every snapshot that covered quarantined versions
of the snapshot's own epoch. Until it had entered the epoch, it also dropped that epoch's transactions. Both rules broke P3:

| Seed | Trace |
| --- | --- |
| 120372248 | An owner sent an invalid transaction in each of six epochs, 300 ms apart. At a round trip of 245 ms, each fetched snapshot was valid but covered a version that the receiver had quarantined meanwhile. It merged nothing for 2 s |
| 43011677 | 1,797 rows followed an invalid transaction by 90 ms. Receivers dropped them as part of an unknown epoch, and fetched them in pages, one round trip each |

The refusal protected nothing: a snapshot is validated by itself, and the next epoch's had the same rows. It is gone, with its exception
for dead owners. A merge thus needs no new epoch, so the owner only announces the reported versions. It still opens one if it has not
committed them, since the reporter would drop the transactions that take them.

| Simulated ms to all of 11 nodes in 3 regions at 1% loss, 90 ms after an invalid transaction; 10 seeds | 1,797 rows of 80 B | 2,000 rows of 1,000 B |
| --- | --- | --- |
| Before | 869 to 1,680 | 2,248 to 3,591 |
| Without the refusal, which fixes the first seed | The same | The same |
| Also without the epoch | 133 to 413 | 484 to 522 |

| Not built | Why |
| --- | --- |
| Staging a later epoch's transactions as pages of the merge | Two hubs with such pages would each report the rows as incoming, and wait for the other |
| Entering an epoch without its own rows | A row that the epoch has rewritten would vanish until its transaction arrives |
