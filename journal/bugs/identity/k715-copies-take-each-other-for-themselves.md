# K715: two copies of one memory took each other for themselves

**Found by** simulator seeds 10026950, 10037392, 10047655 and 10051532, and not run on real agents.

**Cause.** A node closed every link whose hello had its own name and incarnation, since a seed can be an alias of its own address. Two copies of one memory therefore met only
through a third node. If that had a new address and dialed only one of them, both ran for good, and the other counted the third as dead.

**Fix.** A hello has the nonce of its link. If that is of no open or recently closed link of this process, a copy has sent it, and the process takes a new incarnation.

**Test.** `two_copies_of_one_memory_do_not_take_each_other_for_themselves`.

**Left.** Seeds 10037392 and 10047655 still fail. There neither copy dials the other, and the third node keeps only one of its links to what looks like one process.
`copy_of_a_memory_that_nobody_dials_finds_a_moved_host` is the expected failure, as part of K604.
