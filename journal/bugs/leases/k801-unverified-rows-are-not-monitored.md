# K801: leases and checks of unverified rows did not run

`tests/faults/leases/verification_routes_dead_instances.py` shows it.

The monitor followed only rows with the standing `Current`, since every other standing needed a client's write. An [unverified row](../../design/unverified-rows.md) is a conflict
that ends without one. When the last member answered, which can be days later, the row was routed with the verdict from before the disk loss. A lease of 20 s that nobody had
renewed for about 30 s was routed for another 20 s, and an instance that had ended 25 s earlier for 0.3 s.

The monitor now also follows a conflict whose only cause is the missing verification. A verdict keeps the dot of the client's write, so the row stays unverified.

Writing `expired` and a pending check at the verification was not built. It would unroute healthy rows after each short wait, and a peer could apply the verification first.

The first fix excluded keys with siblings. Since K603 a verdict on an inherited row leaves one, so the monitor stopped after that verdict. Siblings of the same write now count as one row (`--late-start`).
