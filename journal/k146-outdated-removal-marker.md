# An outdated marker purged a server that had rejoined

**Found by** a model that tested the fixes of the start.

**Symptom.** A server was removed and rejoined while one agent was down or cut off. It then lost its disk, and its holders restarted. The absent
agent's marker purged their copies, so the owner recovered no row. [Stored markers](k6-absent-peer-undoes-removal.md) had added the case without a cut.

**Cause.** A record that is restored from a table has the sequence 0, which any marker outranks.

**Fix.** The table keeps the sequence of each member's last record. A node that gets an earlier marker floods its restored record with a
sequence between the two, which cancels the purge everywhere. A marker of a restored record has no sequence, and is compared by epoch.

| Rejected, by reasoning | Why |
| --- | --- |
| Ignore the marker | The link maps never agree, and the owner still gets the marker |
| Flood the exact sequence | A restored record has no links, and would keep the real one out |

One version rounded the saved sequence, to write less. The script then failed in one of three runs, probably because an owner that resumes can outrank its
marker by a single record. Records now advance by two, so that a sequence between any two exists.

**Cost.** One small write to the table for each link record. A removal on a node that has missed the member's last record can be canceled by a restarted peer, and must then be repeated.

**What remains,** from the code. An owner with an empty disk that gets the marker before any holder has canceled it applies it.

**Tests.** `marker_from_before_a_rejoin_purges_no_row`, which failed without the fix, and `outdated_removal_purges_rejoined_server.py`, also with `--cut`.
