# K391: a link to a clone keeps a start from dialing the original (open)

**Found by** a model, with simulator seed 249235847 and `duplicate-name,clock-step-with-disk-loss`.

**Symptom.** In a fleet of two, a starting server and its peer did not connect for 20 s. A clone of that peer was waiting in its name check meanwhile.

**Cause.** A node does not dial an address at which it already hears a member. It takes that address from the link record of the neighbor's name, so a link to the clone counts as one
to the original. Usually the original dials instead, or another member answers. Here the original had lost its disk and founded a new fleet with `bootstrap`, and so dialed nobody.

**Why it stays.** No fix was tried. The protocol does not know the address of an inbound link. Comparing incarnations would also take a restarted peer for a clone,
and a second connection to it loses the replies in flight on the first. The case needs three faults and a fleet with no other member in reach, and ends when one of the two namesakes exits.

**Test.** `start_dials_its_only_peer_although_a_clone_of_that_peer_has_connected_first` is expected to fail. Its first half shows that the two connect without the clone.
