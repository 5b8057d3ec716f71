# K861: two linked copies of one memory meet late

**Fixed.** `one_of_two_linked_copies_exits` failed in 2 of its 72 runs after unrelated changes had shifted the simulator's timing.

The original and the copy have one incarnation, so each peer closes the older of their two connections. Each copy can end as the only parent of another peer.
A peer floods a record from above only down, so the two peers keep different records of the name, and each equals its own parent's.

Anti-entropy only pulls. In the traced run the peer with the higher sequence compared twice, and learned nothing. The other peer chooses that link in one round of six.

**A wrong guess:** equal sequences, since their steps add up in any order. The trace shows 38,733 and 40,708.

The exit takes three such steps: a peer gets the other copy's record, its own parent gets that and takes a new incarnation, and the other peer gets the new record.

The times are simulated, from the end of the cut to the exit, in 1,440 runs of that test's scenario with 480 seeds.

| Option | Over 19 s | Longest | Verdict |
| --- | --- | --- | --- |
| A node that sees a lower sequence of its neighbor in a reply sends its entry | | | Not built. It only doubles the chance in each round, and bounds nothing |
| Every third round takes the region's neighbors in turn | 1 | 19.7 s | Each step can wait for three rounds, and a copy that issues a record meanwhile repeats the first |
| The same, and a record from sync is sent to the process that it names | 0 | 14.8 s | Dropped. The time grows with the number of neighbors, and it changes the history of every run |
| Compare with a neighbor whose link to an uplink that uplink's record has lacked for two rounds, and send on what that brings | 0 | 12.2 s | Chosen (`sync/disputes.rs`). It sends nothing while the link map is consistent |

**A marginal test.** With the third option, `hosts_that_lose_only_their_own_region_stay_routed_through_few_links` failed in seed 1. In 3 of 24 seeds over 16 links then remained after 6 s, which is the
[rate without that change](../membership/mislabelled-server-reorders-regions.md). In two of them the usual 8 remained after 7 s, and in the third 21 after 9 s. Any change of every run's history therefore fails its two seeds with a chance of about a quarter. That is not fixed.

**The test.** `one_of_two_linked_copies_exits_within_19_seconds` has its first limit again, and replaces the test that allowed 120 s.
