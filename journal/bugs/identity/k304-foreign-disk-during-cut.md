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

**What remains.** Two clusters with one name, such as the default. The table does not store the name either.

**Tests.** `disk_of_other_cluster_deletes_rows_of_live_server.py --cut --named` and `agent_of_other_cluster_joins_with_shared_key.py`. Without `--named`, it and
`moved_host_passes_cluster_check_and_deletes_rows.py` are expected to fail.
