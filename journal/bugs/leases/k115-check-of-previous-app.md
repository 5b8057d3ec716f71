# K115: a check of a row's previous app passed its new app

**Found by** a model that tested the clients' interfaces.

**Symptom.** A row got another app during its first check. The previous process answered that check, and the new app was routed
although nothing listened.

**Cause.** The monitor restarted a check when its settings or the stored result changed, and here neither did.

**Fix.** With [K51](k51-verdict-follows-uncommitted-write.md), the monitor keeps a hash of each row's app and address, 8 bytes, and
restarts a first check when that changes.

**Tests.** `first_check_does_not_pass_a_row_whose_app_has_changed_since`, and `tests/faults/leases/check_of_previous_app_passes_new_app.py`.
