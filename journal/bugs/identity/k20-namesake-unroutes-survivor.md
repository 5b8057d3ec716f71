# K20: after two agents with one name met, the survivor's instances stayed unrouted

A model that tested membership found it.

**Symptom.** A replacement on another host wrote one unrelated row, and exited after the heal. Every server then gave fresh empty answers for
the original's instances, and `explain` said that its host had rebooted.

**Cause.** The survivor recovered the replacement's row, and raised its minimum routable version above that other boot's history. One
threshold cannot exclude those versions and keep lower ones.

**Fix.** A recovery determines which versions of both histories are of this boot (`CurrentBoot`). Running rows among them that fall below the
new minimum get new versions in the same commit. They keep the version of the client's write, so a stop that only a second holder has still wins.
Restating them as new writes would have undone that stop, as in [K18](k18-replaced-server-undoes-stops.md). The owner's replica now always has
the host's boot ID, which replaces three separate rules for reboots.

**Cost.** Such a recovery rewrites all running rows in one step, and adds about 14 bytes to each.

**Tests.** `returning_host_keeps_the_routes_that_its_replacement_did_not_change`, and `tests/faults/identity/namesake_write_unroutes_surviving_server.py`.
