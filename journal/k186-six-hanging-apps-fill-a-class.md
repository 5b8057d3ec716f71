# K186: six hanging apps delayed the first check of another

**Found by** a model that tested the fix of K116.

**Symptom.** After apps with 3,200, 400, 50, 10, 2 and 1 hanging rows were written in turn, a healthy instance waited 7 s for its first
check.

**Cause.** Each app took eight ninths of what its class had left, and only one connection was kept for apps without a running check.

**Fix.** A class keeps a sixteenth of all connections for those apps.

**Cost.** A few apps together get about 3,330 connections instead of 3,584. Others can still wait once over 250 apps hang, or fewer under a
low limit on descriptors.

**Tests.** `tests/faults/first_check_waits_behind_six_hanging_apps.py`, which failed before the fix, and
`each_of_250_apps_that_hang_in_turn_gets_a_connection`.

**Open, and caused by this fix.** A model that tested it let five apps hang with different timeouts. The reserve for idle apps then leaves a healthy app of 300 rows few
connections, and its verdicts take 7.7 s instead of 3 (`five_hanging_apps_delay_verdicts_of_large_app.py`). No fix was tried.
