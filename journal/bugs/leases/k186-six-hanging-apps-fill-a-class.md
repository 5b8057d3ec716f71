# K186: six hanging apps delayed the first check of another

**Found by** a model that tested the fix of K116.

**Symptom.** After apps with 3,200, 400, 50, 10, 2 and 1 hanging rows were written in turn, a healthy instance waited 7 s for its first
check.

**Cause.** Each app took eight ninths of what its class had left, and only one connection was kept for apps without a running check.

**First fix.** A class keeps a sixteenth of all connections for those apps.

**Its cost.** A few apps together get about 3,330 connections instead of 3,584. Others can still wait once over 250 apps hang, or fewer under a
low limit on descriptors.

**Tests.** `tests/faults/leases/first_check_waits_behind_six_hanging_apps.py`, which failed before the fix, and
`each_of_250_apps_that_hang_in_turn_gets_a_connection`.

**Regression.** A model that tested it let five apps hang with different timeouts. The reserve for idle apps then leaves a healthy app of 300 rows few
connections, and its verdicts take 7.7 s instead of 3 (`five_hanging_apps_delay_verdicts_of_large_app.py`).

**Fix.** Any reserve runs out, since a hanging check keeps its connection for up to 20 s. So the reserves and their three constants are gone. When no connection is free,
a check of a class or an app below its equal share preempts the latest check of the largest holder. That one has no result, and is its app's next. Earlier ones
still finish. The script's 30 instances are now unrouted after 1 s.

**Cost.** While all connections are in use, each check of a small app can cost a large one an aborted connection.

**Tests.** That script, and `app_gets_its_share_by_preempting_the_latest_checks_of_larger_holders`.
