# K1100: a corrupt log restored the removed predecessor's drain

**Found by** a model that damaged the first frame of a successor's log.

**Symptom.** The server was drained after its reboot.

**Cause.** A process that was not known to be a successor counted as the removed server, and revoked the hiding.

**Fix.** A start whose log and table have no dot is neither. It leaves hidden writers hidden, and restores only those whose removal no successor has accepted.

**Tests.** `corrupt_log_of_successor_restores_drain_of_removed_server.py`.
