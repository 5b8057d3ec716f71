# A host that resumed from a suspension served its old table as fresh

**Found by** a model that read the documented limits. It reasoned, and suspended no host.

**Cause.** The agent and the readers measured time with `CLOCK_MONOTONIC`, which stops during a suspension. To both, no time had passed.

**Fix.** The state machine runs on `CLOCK_BOOTTIME`, so a suspension is a pause like any other: the node catches up before it renews its table, and relays no old heartbeat as new.
A reader also measures the renewal's age on that clock, so its first lookup after the resume is stale, even before the agent has run. For libraries of 0.2.0 the agent expires the table
within 250 ms.

**Cost.** One more reading of a coarse clock in each lookup. Linux has no coarse `CLOCK_BOOTTIME`, so a thread reads the precise one only when the coarse wall clock has changed.

**What remains, unavoidably.** A hypervisor can stop all clocks of a guest. Until a packet arrives or fails to, nothing inside it differs from a guest that ran on, so no rule can make only its answers stale. It
then recovers as from a network cut that begins at the resume.

**Test.** `table_is_fresh_after_suspension_or_reboot.py`, which fails without the fix, gives a reader the clocks of a resumed host. A running process cannot change its
time namespace, so no test suspends the agent; the tests of long pauses cover the code that it then runs.
