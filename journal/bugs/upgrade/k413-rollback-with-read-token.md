# K413: the rollback to 0.1.0 started no agent in a fleet with a read token

Obsolete: release 0.4.0 has no rollback.

**Found by** a model that followed the runbook.

**Symptom.** After its log was converted, every agent exited with `unknown key`.

**Cause.** 0.1.0 lacks `api-read-token-file`, and no step checked the settings with the earlier release.

**Fix.** Step 1 deletes the setting and runs the earlier release's `config check`.

**Cost.** With 0.1.0, readers need the token that also permits writes.

**Test.** `rollback_with_read_token_starts_no_agent.py` fails without those commands.

## Other steps that the same model found wrong

| Fault | Change |
| --- | --- |
| After a failure of `dpkg`, step 3 started this release on the converted log | The start needs all earlier commands to succeed. The agent does not enforce this, since such a log equals one from before an upgrade |
| The package of 0.2.0 had the wrong file name | Both earlier packages have the version 0.1.0 |
| Appending `bootstrap = true` broke a config file in UTF-16 or without a final newline | The setting goes through systemd's environment. No test runs those two commands |
| `rollback_support.py` read only the arguments of `downgrade-log`, and ran it as root | It runs the block's commands in order, with the user that they name. It tries the unconverted log on a copy. It still omits `verify --all` and the handling of a refused log |
