# A table counted as complete while it loaded a rebooted owner

**Found by** a model, in simulator seed 926 with `--force-loads`, after an unrelated change had altered its history.

**Symptom.** For some milliseconds after a heal, a fresh and complete table hid a live owner's running row.

**Cause.** The owner's last known record showed a reboot without a first epoch, so it was taken to have no routable row. A page of its new epoch arrived before its next record.

**Fix.** An owner whose pages are being loaded makes the table incomplete in that state too.

**Test.** `fixed_seeds_with_disk_loss_violate_no_promise_if_all_pages_are_loaded` failed without it. There is no scripted case.
