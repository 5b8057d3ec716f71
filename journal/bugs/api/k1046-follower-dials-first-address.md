# K1046: a follower never tried the second address of its upstream's name

**Found by** a model that tested followers.

**Symptom.** When the first address dropped its packets, the follower stayed stale beside a healthy agent at the second.

**Cause.** `TcpStream::connect` tries addresses in turn without a timeout of its own, so the first used all 5 s of each attempt.

**Fix.** The follower starts an attempt on one more address every 250 ms, and takes the first that completes the upgrade. The order is random.

**Rejected.** Racing only the TCP connections: the kernel of a paused agent accepts them. A fixed order: an agent that answers but is then refused would always win.

**Cost.** An address that fails at once still delays the next by 250 ms, and the resolver's preference is ignored.

**Test.** `tests/faults/followers/follower_dials_only_first_address.py`, also with `--dual-stack`.
