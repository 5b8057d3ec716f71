# K1282: an old checkpoint drained a new server

**Found by** a model that tested the fix of U6.

**Symptom.** The new server of a purged name recovered the old rows and drain from a peer that had been off.

**Cause.** Once its record named a recovered writer, the peers dropped their remembered purge.

**Open.** Passing the purge to any process that is not yet ready failed the script, whose purging peers return later, and was dropped. The owner must tell a detached copy from a listed one (K1280), which a holder's answer does not say.

**Tests.** `checkpoint_older_than_retention_drains_successor.py`.
