# K300, K302, K304: a refused start changed the rows of a live server

A model that tested the [handover](k18-replaced-server-undoes-stops.md#a-restarted-original) found K300 and K302, which that had introduced. The model that fixed them found K304.

| Id | Symptom |
| --- | --- |
| K300 | A retired host's agent started beside its replacement. An instance that a client then wrote as running on the replacement became `stopped` everywhere |
| K302 | A host started with a data directory of another cluster, where it had been emptied or drained. The live server with its name lost its rows or routes |
| K304 | The same, if that host starts during a cut and becomes ready alone. This needs no handover, and is open |

**Cause.** A refused start offered its whole replica, although no client had written on that process. The replica came from any disk, and from recoveries
during the 12 s of the name check. Those rewrite rows under the client's stamp: a running row of another boot becomes `stopped`.

**Fix.** Only a process that has become ready hands over its rows. And a start recovers nothing while peers report its name as alive. Otherwise the rewritten rows would
stay in its table, and a later start that becomes ready during a cut would deliver them.

| Option | Why not |
| --- | --- |
| Accept a refused start's history if it shares a version with the survivor's | A copy of the disk that has since run in another cluster shares versions |
| Offer only the rows that clients wrote on this process | A seen version without a row means a delete, so a part of a history is no history. It would also drop the writes before a restart during the cut |

**Cost.** One case of K18 is open again: the writes of a cut-off agent that ends before the heal stay on its disk. A start on a new host begins its recovery only after its predecessor counts as dead.

**What remains.** K304. Nothing in a data directory names its cluster, so peers take such a history for that of a [copy](k11-copied-configuration.md).

**No bug.** The survivor's confirmation is never reset, although a log write can end after the first offer. A fenced writer acknowledges nothing, so the first offer covers every acknowledged write.

**Tests.** `retired_host_stops_instance_of_its_replacement.py` and `disk_of_other_cluster_deletes_rows_of_live_server.py`, whose `--cut` is expected to fail.
