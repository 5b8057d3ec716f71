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
marker by a single record. It now skips a sequence after a long pause. Skipping one before every record was dropped: it changed all simulated
histories, and `hosts_that_lose_only_their_own_region_stay_routed_through_few_links` then failed in 2 of 20 seeds, for a reason that was not traced.

**Cost.** One small write to the table for each link record. A removal on a node that has missed the member's last record can be canceled by a restarted peer, and must then be repeated.

**What remains,** from the code. An owner with an empty disk that gets the marker before any holder has canceled it applies it.
A removal across a cut still applies to an owner that has died after at most one further record.

**Tests.** `marker_from_before_a_rejoin_purges_no_row`, which failed without the fix, and `outdated_removal_purges_rejoined_server.py`, also with `--cut`.
