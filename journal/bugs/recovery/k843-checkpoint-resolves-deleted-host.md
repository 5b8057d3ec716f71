# A checkpoint resolves a domain whose delete was shown

**Found by** a model that tested the checkpoint from the documents, on real agents.

**Symptom.** After a power loss of all servers within a second of a delete, and while the owner stays down, `/v1/hosts` resolves the deleted row's domain in a fresh answer.
Listings omit the row, and `explain` and `/v1/apps` count it. If a starting peer has the delete, the answer was wrong for under 0.2 s.

**Cause.** A restored replica's rows enter the host index, and `find_host` takes an exact match as certain, whatever the visibility of its owner.

**Fix.** The index counts the rows of replicas that are not monotonic separately, and an entry has a flag if its answer depends on one. That answer is stale.
The owner's flag is in the table, so a restart of the agent keeps it. It covers rows fetched from a peer too, since that peer may have restored them.
So on a node that has never heard a dead owner, a domain that only its rows list is stale.

| Rejected | Reason |
| --- | --- |
| Every exact match is stale while any owner is unconfirmed | One dead server would fail all domains |
| Unconfirmed rows stay out of the index | A fresh 404, or another app's wildcard, for a domain that exists |

**Other readers,** by reading. Picks, startable picks, DNS and xDS endpoints skip hidden owners. `explain` and `/v1/apps` first counted such a row, and its app
was in `list_apps` and so an xDS cluster without endpoints. All four now omit it, and the first two name its owner in `missing_owners`. `list_apps` searches the app's trie
for a confirmed owner, which is normally the first. The gauges and counts of stored rows still include it, since they describe the table and name no row.

**Test.** `tests/faults/recovery/checkpoint_resolves_deleted_host.py`. It restores earlier copies of the checkpoints. Without those copies, kills directly after the delete showed it
in 2 of 2 runs at about 40 writes a second, and in none of 5 with at most one other write. `restarted_node_lists_the_rows_of_a_dead_owner` and `app_with_only_unconfirmed_rows_is_not_listed` cover the listings.
