# K707: a copy of a memory never gets a link

**Found by** simulator seeds 10037392 and 10088335.

**Symptom.** A copy of a virtual machine's memory runs on another host, and the other servers have moved. The copy and its original both keep the name, and one of them stays stale.

**Cause.** No node has the copy's address, and the copy's stored addresses are outdated. The one that is still valid is its own advertised address, at which the original runs. A node never dialed that.

**Fix.** A member that has had no working link for 5 s dials its advertised address, and again every 5 s. An ordinary node reaches itself, and closes the connection at the first hello.
A copy reaches its original, and [K715](k715-copies-take-each-other-for-themselves.md) applies.

**Failed attempt.** The dialer of a second link to one incarnation kept it for 2 s, since only a single process sees the duplicate and closes it. That needs no wire change,
but the test and both seeds failed as before. In 10088335 no node dials the copy at all.

**Left.** Two copies that both have links, as in 9204579, were [fixed later](../../design/restored-memory.md#later-seeds).
In 10047655 the original has stopped, and neither remaining process has the other's address.

**Test.** `copy_of_a_memory_that_nobody_dials_finds_a_moved_host`.
