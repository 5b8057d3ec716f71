# K304: another cluster's data directory became ready during a cut

**Found by** the model that fixed [K300](k300-handover-from-refused-start.md). fd8db26 shows it too.

**Symptom.** At the heal, that directory's deletes removed the rows of the live server with the same name. The same happened if the live server was the one that was cut off.

**Cause.** Nothing in a data directory named its cluster, so peers took its history for that of a copy.

**Fix.** A cluster is identified by the fingerprints of all keys that it has had. Each agent stores them in `key-history.json`, and sends them to starting peers, so later
servers know the earlier keys too. If the file has none of the loaded keys, the start joins only after a peer has sent one of the file's. Meanwhile it answers no digest and recovers nothing.

The file is written before a directory's first log, and afterwards only with a fresh table, so that a start with a wrong key does not claim the directory.

| Option | Why not |
| --- | --- |
| Refuse a directory that has none of the loaded keys | A server that is down during a rotation gets only the final key |
| A random id from the founder | A second fleet that `bootstrap` has founded by mistake must merge, and an upgraded fleet has no founder |
| Only forbid a start alone | Peers that do not hear the live server would admit the host as its replacement |
| Exit if a peer knows none of the keys | That peer may have lost its file, and another may not |

**Cost.** A server that has missed a whole rotation cannot start alone during a cut. After a change of the key while all agents are stopped, a server with `join` waits for another
that had the old key; the runbook has the way out. One more synced file at a first start, and a query of the protocol thread each second.

**What remains.** These identify no cluster, or the wrong one:

- A directory that only 0.1.0 or 0.2.0 has used. It must open, and does not differ from one of this cluster.
- A table whose data directory was deleted without a reboot.
- Two hosts of one other cluster that confirm each other, and a running agent that is given another cluster's key. Both have the same inputs as a change of the key.

**Tests.** `disk_of_other_cluster_deletes_rows_of_live_server.py` with `--cut` and `--cut-owner` fails at 66efb43. It used to require that the host serves during the cut, and now waits 15 s for that.
`server_that_missed_a_key_rotation_stays_out.py` and the tests in `lifecycle/cluster_identity.rs` check that a directory of this cluster still joins. `--without-history` is expected to fail.
