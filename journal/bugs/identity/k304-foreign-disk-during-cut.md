# K304: another cluster's data directory becomes ready during a cut

**Found by** the model that fixed [K300](k300-handover-from-refused-start.md). fd8db26 shows it too.

**Symptom.** At the heal, that directory's deletes remove the rows of the live server with the same name. The same happens if the live server is the one that is cut off.

**Cause.** Nothing in a data directory names its cluster, so peers take its history for that of a copy.

**Failed attempt (fa4aff6, reverted).** A cluster was identified by the fingerprints of all keys that it had had. Each agent stored them in `key-history.json`, and sent them to
starting peers. If the file had none of the loaded keys, the start joined only after a peer had sent one of the file's. That [kept healthy servers out](../membership/k470-key-history-keeps-servers-out.md),
and the rows were still lost in these cases:

- The running agent got the new cluster's key file before it stopped, or two hosts of the other cluster moved together and confirmed each other. Both have the same inputs as a change of the key.
- Only 0.1.0 or 0.2.0 had used the directory. It must open, and does not differ from one of this cluster.
- The data directory was deleted without the table.

| Other option | Why not |
| --- | --- |
| Refuse a directory that has none of the loaded keys | A server that is down during a rotation gets only the final key |
| A random id from the founder | A second fleet that `bootstrap` has founded by mistake must merge, and an upgraded fleet has no founder |
| Only forbid a start alone | Peers that do not hear the live server would admit the host as its replacement |
| Exit if a peer knows none of the keys | That peer may have lost its file, and another may not |

**Fix in 0.4.0.** The setting `cluster` is stored in `identity.json` and sent in the TLS server name. A name that the operator sets has none of the key history's ambiguities.
ALPN would have reported another cluster as a version mismatch, and deriving the key pair from the name as a wrong key. A directory of an earlier release takes the configured name.

The table stores a hash of the name. With writer ids the foreign deletes also end no row that they did not know: it stays listed as a conflict.

**What remains, and why no design avoids it.** Two clusters with one name, such as the default. Take these events, where `n0` runs on the hosts X and Y:

1. X founds a fleet with the key K1. Y founds one with K2, and writes `web-1`.
2. A client replaces all rows of X by none, or drains it.
3. X and its peers get K2 while they are down, and start. The fleets meet.

In one execution X is of another cluster, and `web-1` must stay routed. In the other, both are one cluster: X's fleet was cut off and missed the rotation from K1 to K2, and Y is the replacement
of X, started with `bootstrap` while its seeds were silent. The delete or drain is then an acknowledged write of this server, so P1 and the rule for conflicts require that `web-1` is not routed.
Every node has the same configuration, disk, random numbers and messages in both, so it gives both one answer:

| Answer | Breaks |
| --- | --- |
| Refuse X, by a random id of the founding or by its first key | The second execution: the cluster stays split for good, and the stop never arrives. Any seed that keeps `bootstrap` and loses its disk would cause that |
| Let a history end no row of one with which it shares no writer | The second execution: a stopped instance is routed. A replacement whose peers have rebooted shares no writer either |
| Merge, as now | The first: a healthy row is unrouted until it is written again. Nothing is lost, and no stopped instance is routed |

The fleets' sizes decide nothing, since either can be the larger in both executions. The difference exists only in the operator's intent, which the setting `cluster` states.

**Tests.** `disk_of_other_cluster_deletes_rows_of_live_server.py --cut --named` and `agent_of_other_cluster_joins_with_shared_key.py`. Without `--named`, it and
`moved_host_passes_cluster_check_and_deletes_rows.py`, the first execution, are expected to fail. `second_founding_after_key_rotation_hides_stop.py` is the second, and holds.
