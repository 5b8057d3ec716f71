# K1004, K1074, K1102, K1145 and K1149: a departure miscounted its holders

**Found by** models that tested 0.4.0.

| Bug | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| K1004 | A leave was confirmed, and took the only copy of a dead owner's rows with it | An answer to a digest omits an owner that is equal, and also one that the peer is still loading. The departure took both for equal | A departing node asks for all heads, and a listed owner without one is lacking. Each further page that a peer requests postpones the timeout |
| K1074 | Concurrent leaves failed, and those servers joined again | The number of holders was fixed at the start, and a leaver neither answers digests nor gets flooded records | Each round computes it from the members that have not left. A leaver sends its final record to all neighbors, and fetches newer entries from its holders |
| K1102, K1145 | In a minority, a leave was confirmed by one peer, whose loss undid it | The number followed the links | It follows the listed members, the dead ones included |
| K1149 | A leave failed while its peers had no space for another, live owner's rows | Each holder needed all owners | The leaver asks each owner that a peer lacks for its head. One that has those dots needs no copy |

The fix of K1004 also applies to a fenced process and a refused start.

**What failed.** The first version required as many holders as there were live peers, which left K1102. With that version, the third of three leaves in a row was refused, and so was one of eight concurrent ones: its neighbors had just left, and it had not
dialed the next ones yet. The API now retries for 5 s before it refuses. Starting the leave without those links was rejected, since a failure then comes after the deletes.

Exempting every live owner was rejected, since one on an old disk may lack dots that only the leaver has. A timeout that any request postpones was rejected too: a peer with a full table would repeat its transfer, and the process would never exit.

**Cost.** Each answer to a departing node has all heads, as under steady writes it nearly had before. A leave takes as long as two peers need to load what they lack of dead owners, and is unconfirmed if
they have no space for it. A server with one live peer cannot leave until the dead members are removed. A refusal takes 5 s. A process with an old table, whose owners the fleet has purged, exits after 10 s instead of at once.

**Tests.** The unit tests of `lifecycle/departure.rs`. These failed without the fix: `leave_exits_before_peers_have_loaded_rows_of_dead_owner.py`,
`concurrent_leaves_fail_on_healthy_network.py` (also with `--all`), `leave_in_minority_confirms_with_one_holder.py`,
`leave_succeeds_with_one_holder.py` and `leave_fails_while_peers_defer_rows_of_live_owner.py`. `--many` passes on 0.4.0, and failed on the first version of the fix.
