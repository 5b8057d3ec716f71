# K116: one app's hanging checks delayed another's verdict

**Found by** a model that tested the clients' interfaces.

**Symptom.** While 12,000 checks with a timeout of 10 s hung, a crashed instance with an interval of 1 s stayed a fresh route.

**Cause.** All checks shared one queue and 4,096 connections.

**Fix.** In the queue of [K55](k55-checks-wait-for-other-rows.md), checks with one timeout form a class, which runs at most seven
times as many as there are free connections. So a check waits only for others of its own timeout, among which the apps take turns.
Shares by app alone would not help where thousands of apps hang together.

**Regression.** A model that tested the fix found that one app's 3,500 hanging checks filled their class, so another app's first check waited
8.5 s. Now an app also runs no more checks than its class may still start, and the app with the fewest running checks is next.

**Cost.** One app has about 3,190 connections for each timeout instead of 4,096, and a class 3,584. Beyond that the hanging apps' own rows are
checked late. Other apps wait only while [over 250 apps](k186-six-hanging-apps-fill-a-class.md) hang. Any bound on descriptors implies some such number.

**Tests.** `hanging_checks_leave_connections_to_other_intervals_and_other_apps`. In `tests/faults`: `hanging_checks_delay_verdict_of_other_app.py`, and
`first_check_waits_behind_hanging_checks.py`, which failed with the first fix.
