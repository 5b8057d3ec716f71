# K1033: a wait refused the version that a write had returned

**Found by** a model that repeated a row while the agent applied another client's large transaction.

**Symptom.** `put --wait` exited with 1 on a healthy fleet.

**Cause.** A write returns the highest committed version, and a wait knew only the applied ones. For the same reason, a wait for a small write omitted the slices that it had overtaken on its owner.

**Fix.** A wait's version and its mark count the published transactions that are still being applied.

**Options.** Returning the highest applied version would leave the second mistake.

**Cost.** A wait without a version also waits for a transaction that is committed and not yet acknowledged.

**Test.** `wait_refuses_version_of_repeated_write.py`.
