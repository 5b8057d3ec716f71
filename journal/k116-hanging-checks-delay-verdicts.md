# K116: one app's hanging checks delayed another's verdict

**Found by** a model that tested the clients' interfaces.

**Symptom.** While 12,000 checks with a timeout of 10 s hung, a crashed instance with an interval of 1 s stayed a fresh route.

**Cause.** All checks shared one queue and 4,096 connections.

**Fix.** In the queue of [K55](k55-checks-wait-for-other-rows.md), checks with one timeout form a class, which runs at most three
times as many as there are free connections. So a check waits only for others of its own timeout, among which the apps take turns.
Shares by app alone would not help where thousands of apps hang together.

**Cost.** One class has 3,072 connections instead of 4,096. Beyond that many hanging checks of one timeout, the rows of the
hanging apps are still checked late.

**Tests.** `hanging_checks_leave_connections_to_other_intervals_and_the_next_one_to_another_app`, and
`tests/faults/hanging_checks_delay_verdict_of_other_app.py`.
