# The last server stayed stale after its peer's removal

**Found by** a model that tested membership.

**Symptom.** The survivor of two restarted, `zroute member remove` succeeded, and every lookup stayed stale, also after restarts.

**Cause.** The catch-up expected the peers of the stored count, and a lone node stored a new count only when fresh.

**Fix.** A node whose other members are all purged expects none. It then turns fresh and stores the count. There is no cost.

A model that tested the fix restarted the survivor before that count was saved, or on an earlier data directory. The removed members were
then neither known nor removable. A resumed table without another member now overrides the stored count (`last_server_stays_stale_after_remove_and_restart.py`).

**What remains.** A lone node cannot verify a death, so the retention period does not replace the removal.

**Tests.** `last_member_turns_fresh_once_its_dead_peer_is_removed` and `last_server_stays_stale_after_member_remove.py`.
