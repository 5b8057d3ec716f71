# K411: a new server or an unmute took an outdated link record for a reboot

**Found by** a model that tested the fix of [K320](k320-restart-forgets-unverified-reboot.md).

**Symptom.** Beside the outdated record of [K163](k163-old-record-with-clock-ahead.md), a new server gave fresh empty answers for a running instance until its
paused owner resumed. So did a server that lifted its mute of that owner.

**Cause.** A reboot counted as verified unless a mark said otherwise, and only rows that were shown got the mark. Each other way to have hidden rows missed it.

**Fix.** A reboot needs evidence: the owner was dead when a record of another boot replaced one that this process held. The evidence is not saved, since its
absence is safe. That replaces K320's saved mark, whose field is unused again.

**Cost.** An agent that starts while a rebooted host waits for its epoch has stale empty answers until that epoch, for at most 25 s. That and a race
in the evidence were [K482](../membership/k482-reboot-makes-peers-stale.md), whose fix records the death itself and saves it.

**Tests.** `outdated_record_gives_new_server_fresh_empty_answer.py` fails without the fix, also with `--unmute`. K320's script still holds.
