# K342: a suspended peer restores removed rows

**Found by** a model that tested the new removals. fd8db26 shows it too.

**Symptom.** A server is removed after a reboot of all running servers, while a peer is suspended. When that peer resumes, a stopped instance is routed again.

**Cause.** The removal names no version, as in [K147](k147-removal-lost-at-restart.md).

**Open.** Purging by age [failed](k340-removal-purges-by-age.md).

**Test.** `paused_peer_restores_rows_removed_after_reboot.py`, expected to fail.
