# K283: proxies failed after the documented rollback

Obsolete: release 0.4.0 has no rollback.

**Found by** a model that tested the operator's procedures.

**Symptom.** nginx and Caddy failed every request. After a rollback to 0.1.0, a linked proxy kept routing to an instance that its agent showed as stopped.

**Cause.** The procedure had no step for proxies. The examples resolve names under `_proxy`, which earlier releases lack, and 0.1.0 writes table layout 1.

**Fix.** The runbook first moves nginx and Caddy to the names that all releases serve, and for 0.1.0 replaces the linked proxies as the upgrade does.

**Cost.** A linked proxy has only stale answers from the rollback to 0.1.0 until its replacement.

**Test.** `rollback_leaves_proxies_failing_or_outdated.py`, which takes the conversion from the runbook. The finder's version failed in 4 of 4 runs.
It allowed the proxies 15 s to follow a replacement, and now allows 3 s.
