# K1048, K1212, K1213: a follower kept the hosts and the gap of a removed server

**Found by** a model that tested followers (K1048), and one that tested the fix of K1014 (K1212, K1213).

**Symptom.** For 10 s after a removal, a follower resolved domains by the removed server's rows. Since a leave's removal can overtake its deletes, an ordinary leave did the same.
If the removal fell between two slices of the deletes, the leaver's apps stayed stale until any server wrote a row.

**Cause.** A follower treated two events alike: its upstream removes an owner, and a new upstream does not list one. The second may only be late, so the rows stay for 10 s, and their hosts stayed with them.
Their final removal closed the owner's gap, but only the next commit released it.

**Fix.** An upstream's removal ends the owner's hosts, as a mute does, and releases its gap. The rows and versions stay as before. The final removal releases the gap too.

**Rejected.** Deleting the rows at once would forget their stops sooner, which widens K1040. Ending the hosts for an unlisted owner too would give a fresh wrong host beside a late upstream.

**Cost.** None measured. A follower that is disconnected during the removal still keeps those hosts, as stale, for 10 s.

**Tests.** `follower_keeps_hosts_of_removed_server.py`, `follower_keeps_hosts_of_departed_server.py` and `follower_keeps_gap_of_departed_server.py`.
