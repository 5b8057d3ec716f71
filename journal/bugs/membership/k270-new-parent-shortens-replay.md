# A parent that had supplied nothing shortened the replay

**Found by** a model, with simulator seed 247013974, once the 2 s of P3 applied while other processes fail.

**Symptom.** A hub was killed, restarted after 0.2 s, and was killed again 2 ms later. A change from its downtime reached its children after 2.15 s.

**Cause.** A node asks a new parent to replay what has passed since it last heard the previous one. The restarted hub's hello counted as that, although the hub
had not yet received the change itself. The change preceded the replay and was its owner's last, so no gap revealed it.

**Fix.** A link advances that time only once it is 1 s old (`link/parents.rs`). The first attempt required a confirmed subscription instead.
It passed the seed, but not the test: a hub confirms before its own replay has arrived.

**Cost.** A longer replay after such a failover, of at most 2 s.

**Test.** `change_during_a_hubs_downtime_arrives_promptly_although_its_restart_fails`.
