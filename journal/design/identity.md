# Identity: writer ids instead of epochs

## Problem

Until 0.3.0 all histories of a name shared one line of versions. An old disk, an empty disk, a clone, a replacement and a removal each needed
rules that guessed the order of two histories from wall clocks: about 60 of them, in 3,400 lines. The known issues had 31 rows of lost writes and wrong routes,
and each fix added a rule that corrected another.

## Options

| Option | Result |
| --- | --- |
| More rules on epochs | Each fix opened further cases |
| Hybrid logical clocks, last writer wins | Simple, but a wrong clock still undoes a stop (K15, K21), and a delete needs a tombstone forever |
| A consensus on each name's current process | A cut-off region could not write, which is the product's purpose |
| Random writer ids, a causal context, and conflicts that unroute | Chosen. A model passed 39 million states exhaustively and 50,000 random seeds, and each of 24 planted defects failed a check |

The price: a stop beats a `running` that was really later, and after a late merge some rows must be written again. Both are visible, and neither routes to a stopped instance.
No design can do better without a clock, since both orders of two concurrent writes leave equal states.

## Where the code differs from the model

| Model | Code | Why |
| --- | --- | --- |
| A row has a 2-byte index of its writer | It has the 48-bit id, in the six bytes of the former write time | An index differs between nodes and needs a map in each table. The id lets a row be checked and sent without one. Two of 8,192 writers collide with probability 10^-7, and an owner skips the ids that it knows |
| A transaction applies before its writer's record | It is held for up to 1.5 s, and then only its stops apply | Without the record, an ordinary change of address after a reboot would be a conflict for a moment |
| A tombstone is an entry, and a later row supersedes it | It is a 64-bit hash, and stays until 64 others are after it | If a row could supersede it, the count of 64, and so the rows in conflict, would depend on the order of arrival |
| A verdict is an entry of its own | It repeats the row, with the dot of the client's write | The table keeps one record for each key, and readers do not change. A verdict can thus bring back a deleted row, so it is in conflict if its writer lacked any dot below a forgotten delete. The model needs that only for concurrent dots |
| An undrain deletes the drain's entry | The drain and each mute are registers that are never deleted | As tombstones they would count toward the 64, and put rows in conflict |
| The join compares the contents of equal dots | Only the owner does, with a peer's whole snapshot | Comparing would add a hash of every held row to each snapshot, for a fault that needs a revert of memory |
| The writer is bound to its table's inode | It is not | A copied table is the same fault as reverted memory, and gets the same repair |
| Every base is stored | Only the dots that a writer lacked are | With a linear history, the order of two dots is one comparison of versions |
| The live boot is a register | It comes from the link record, and the owner's answer confirms it | A reboot then unroutes rows without a write, also on a failed disk |
| A removal hides at once | It unlists a dead member, and only a new data directory hides rows | The simulator showed fresh empty answers for a live server that was removed across a cut |
| A removal hides whole writers | It hides the versions that its agent has seen | With whole writers, a write or a drain that was acknowledged after the removal was lost (K340, K351), and K147 and K342 still failed: there the agent knows no writer. A replacement now answers such a removal with a replacement of all rows. K351 and K362 seemed to contradict each other, but differ in whether the replacement knew the drain when it wrote |
| A new data directory accepts a removal until it is first ready | It also accepts a later one that names none of its writers | Otherwise peers that had missed the removal gave a new server the removed rows, drain and mutes for good (K360, K361) |
| A writer starts one above the highest version seen | It also starts above the Unix time in microseconds, up to 2^52 | In the audit's cold start, an owner lost every copy, and its next write got version 4 after 3,442: 8,432 violations of P2 and 454 of P6. With the floor there are none. A first version takes 8 bytes again, as in 0.3.0 |
| 65,535 writers | 8,192 | A head has one range for each writer, and a set has at most 16,384 |

## Wrong guesses

- A replica's journal would shrink by itself once a gap closed. It kept 30 KB of dropped tombstones until the next delete.
- The last 64 tombstones of a name would do. A tester found that 64 ordinary deletes, days after a clean heal, dropped the lost history's one tombstone, and so unrouted
  all rows of the other (K600). Now a merge keeps the tombstones of each history for good: at most 64, or 1 KB.
- Running siblings with one app and address would be interchangeable. If only one has a check or a lease, showing the other keeps a crashed instance routed (K601).
- The dot of a verdict would tell all about it. In 150,000 random histories its client's write was unseen, or in conflict, while the verdict was neither.
- Failed log writes would be rare. On a nearly full disk, one client that repeated a large write added 12 writers a second, and reached the limit in 10 minutes (K602).
  A write that ends before its last byte now reuses its versions. A disk whose `fsync` keeps failing and recovering still adds one each time.
- A peer would never send dots below its writer's record. The fuzzer did, and the saved state then differed from memory.

## Left open

- A head lists every writer. A name with 1,000 reboots costs about 10 KB in each differing bucket. Sending only the leaves would end that.
- A late holder of one lost replacement, or of over 64 deletes, puts all rows in conflict that were written without it.
