# K322: mutes from before the upgrade were not recovered

**Found by** a model that tested the fix of [K3](../membership/k3-mute-passes-all-checks.md).

**Symptom.** A server muted an owner on 0.2.0, was upgraded and lost its disk. It then routed to that owner without a warning.

**Cause.** Such mutes have no sequence, and a link record has only mutes with one.

**Fix.** Once the agent is ready, it gives them the lowest sequence. During the start they have none, so a backup from before the upgrade loses to any peer's copy.
The file's modification time was rejected as a sequence, since a restore can renew it.

An empty list got no sequence until the fix of [K412](../membership/k412-mute-during-rollback.md).

**Cost.** One save at the first start.

**Test.** `mutes_from_earlier_release_are_not_recovered.py` fails without the fix.
