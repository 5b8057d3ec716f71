# K163: a link record of an earlier boot unrouted a healthy server

**Found by** a model, with the simulator's `clock-step-with-disk-loss` faults. It needs no disk loss, and was not run on real agents.

**Symptom.** A server rebooted with its clock set back. When a peer returned from a pause or a cut, other nodes dropped that server's routes for a moment.

**Cause.** Record sequences began at the wall clock, and rose above an earlier process only once its record was seen. The returning peer held the only
copy of a higher record. Its boot ID looked like a new reboot until the owner had superseded it.

**Fix.** A start whose clock is behind raises its sequence to its epoch, which exceeds every earlier epoch that its disk or a peer knows.

**Test.** `link_record_of_an_earlier_boot_with_the_clock_ahead_changes_no_route` failed before the fix.

## The record of a start that opened no epoch

Seed 225407266, with `duplicate-name,clock-step-with-disk-loss`, once gave a fresh answer without a live server's rows. It passes on the commits that a model
tried later, so that model scripted its schedule: a start with the clock ahead that opens no epoch, and then a reboot with the correct clock.

**Cause.** No epoch is then as high as the old record. That record has another boot ID and no epoch, which looks like a rebooted host that waits for its
quorum. Such a host has no routable row, so nodes hid the rows and counted their tables as complete.

**Fix.** A real start after a reboot issues no record until its predecessor counts as dead. So a node that has not seen that death counts its table as
incomplete, until it sees an epoch, or that start is 25 s old. A first version also took a death after the record as proof. In seed 242035718 the
owner's next process, in the same boot, then made the table complete.

**What remains.** The rows are still hidden, with stale answers, for the round trip in which the running process supersedes the record. Keeping them
routed would bring back [K12](k12-rebooted-host-stays-routed.md) on a node that has missed the death.

**Cost.** A node that misses the death of a rebooted host has stale empty answers until that host's epoch, for at most 25 s.

**Tests.** `link_record_of_an_unfinished_start_in_an_earlier_boot_causes_no_fresh_empty_answer` fails without the fix.
`link_record_of_an_unfinished_start_in_an_earlier_boot_changes_no_route` is expected to fail.
