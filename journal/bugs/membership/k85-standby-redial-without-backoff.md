# Refused standby links were dialed again at once

**Found by** a model that tested membership on real agents.

**Symptom.** With 90 servers in one region and one in another, that one closed about 600 connections a second and used half a core.

**Cause.** A node accepts 64 standby links and closes the others after their handshakes. Their dialers tried again at their next link timer.

**Fix.** After a standby link closes without a reply, the next dial waits 100 ms. The delay doubles up to 10 s, and a provider's first reply resets it.

**Cost.** A node that was refused repeatedly gets its standby link up to 10 s after capacity appears.

**Tests.** `tests/faults/membership/refused_standby_links_are_redialed_without_backoff.py` and `refused_dials_back_off_until_a_provider_replies`.

**A changed test.** `hosts_that_lose_only_their_own_region_stay_routed_through_few_links` failed on the changed history, although its trace ended with the usual 8 links.
It counted distinct peers and subtracted all standby links, so one to a neighbor was subtracted without having been counted. That made its baseline 2. It now counts connections, with the same factors.
