# K163: a link record of an earlier boot unrouted a healthy server

**Found by** a model, with the simulator's `clock-step-with-disk-loss` faults. It needs no disk loss, and was not run on real agents.

**Symptom.** A server rebooted with its clock set back. When a peer returned from a pause or a cut, other nodes dropped that server's routes for a moment.

**Cause.** Record sequences began at the wall clock, and rose above an earlier process only once its record was seen. The returning peer held the only
copy of a higher record. Its boot ID looked like a new reboot until the owner had superseded it.

**Fix.** A start whose clock is behind raises its sequence to its epoch, which exceeds every earlier epoch that its disk or a peer knows.

**What remains.** If no known epoch is as high as the old record, only the clock orders the two runs, as in K15. One of 7,273 seeds
still gave a fresh answer without that server's rows during its next start, probably for this reason (225407266, with `duplicate-name,clock-step-with-disk-loss`).

**Test.** `link_record_of_an_earlier_boot_with_the_clock_ahead_changes_no_route` failed before the fix.
