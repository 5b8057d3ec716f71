# The host index: a backlog, a charge and retained claims

## Problem

No budget counted hosts. The index was updated inside the commit, at about 3 µs a host, so any pass over one owner could take 20 s
([K1010](../bugs/capacity/k1010-pass-over-many-hosts.md)). It took table space that no admission had counted
([K1011](../bugs/capacity/k1011-host-index-fills-every-table.md)), and private memory for each conflict
([K1012](../bugs/capacity/k1012-conflicting-hosts-take-private-memory.md)). It also ignored gaps ([K1021](../bugs/api/k1021-host-resolves-to-other-app-during-gap.md)).

## Decisions

None of the rejected options was built, so they have no measurements.

| Question | Rejected | Chosen | Cost |
| --- | --- | --- | --- |
| Bounding the time | A limit on one owner's hosts: data of 0.4.0 may exceed it. Slicing each pass in the protocol: purges, merges, rollbacks, confirmations and a follower's fetches would each need a masked state | One backlog in the table's writer, through which every change passes. A commit applies its own hosts if they are at most 64,000, which covers a transaction of 1,000 rows. Maintenance applies the rest, 4,096 at a time | After a larger commit the index is late |
| What the backlog holds | Offsets of records: those could then be neither freed nor compacted | A copy of the app and the hosts, with a sum of deltas. A rewrite that keeps both cancels out | A pass still copies the text, like a page |
| Answers while it has work | All stale: one purge would refuse every domain behind `--refuse-stale`. A filter of the affected hosts: it needs a pass over them | Additions go first, and mark the index as incomplete. A conflict is stale while a removal may end it. A pending removal is a change in transit, and a wait for a write includes it | Libraries of 0.4.0 give that conflict as fresh |
| Hosts without space | A private set of keys, which took 1 GiB | They stay in the backlog. The index leaves an eighth of the file system free | On a full table, a new host is stale until there is space |
| The charge | The actual size: a rewrite of equal length can end the sharing of hosts, and passes every budget. A part of the row's bytes: 300 MiB would then refuse owners of 0.4.0 | 41 bytes, the name and the app for each host of each row, against the table's limits and the fair share | Owners overcharge rows that share hosts. Receivers count the actual size ([K1222](../bugs/upgrade/k1222-host-charge-masks-admitted-owner.md)) |
| Several claims on a host | A map for each host, whose first node took 800 bytes. Further entries in the table: a removal could then need space | One ordered map for all, under an id in the entry's header | |
| A host that loses its row in a gap | Listing it like an app: the stale answer would be the other app's wildcard, which a proxy uses by default | The claim is retained until the gap closes, so the stale answer is the previous app. The entry has the flag of an unconfirmed row, which libraries of 0.4.0 know | A large delete changes each entry twice |

Retained claims are private. After a restart within a gap, and above 384 MiB of them, the index is marked as incomplete until the gap closes.

## Other things that a row multiplies

| | Bound |
| --- | --- |
| Ports | 16, inside the row's bytes, with no index |
| Siblings and tombstones | 300,000 for each owner, in admission. A sibling that is not shown claims no host |
| Writers | 8,192 for each owner |

These were checked by reading the code, and by no new load.
