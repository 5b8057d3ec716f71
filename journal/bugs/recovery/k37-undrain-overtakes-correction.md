# An undrain overtook the correction before it

**Found by** two models, one checking recorded requests and one following the runbook.

**Symptom.** After a drain, a large replacement and an undrain, peers routed to the replaced rows again: for 15 s over 8 Mbit/s.

**Cause.** The drain state travels in the link record, which named no versions.

**Fix.** The record of a server that was ever drained carries the end of its committed versions. A node that sees a drain end keeps the rows hidden, and
its table incomplete, until its watermark reaches that end. The saved state keeps the bound across a restart. A later record or answer with the same drain
state can only lower it, so versions that the owner has lost block nothing. A record from before the owner's epoch gives no bound, since recovery may add changes.

**Rejected, by reasoning.** Waiting at the owner cannot cover absent peers. A field in the drain state itself would change the log's format.

**Cost.** One byte in each link record, or eight after a drain.

**Tests.** In `tests/faults/`: `undrain_overtakes_correction.py` and `undrain_overtakes_correction_and_routes_deleted_rows.py`. In the simulator,
with a restart of the peer: `undrain_routes_no_row_that_an_earlier_write_has_stopped`.

**The same with a mute.** Since [a muted owner is replicated](../membership/k1-mute-blocks-repair.md), an unmute showed the rows at once, also before the
correction had arrived. Two models that tested the fixes found that. An unmute now masks a live owner until it has confirmed the replica, which
takes one round trip. `unmute_overtakes_correction.py` shows it.
