# K500: a handover stops the original's running instance

**Found by** a model that tested removals and replacements. 0.2.0 held in its one run.

**Symptom.** A cut-off server and its replacement both write one row, the original last. A peer of the original rejoins first. After the handover, the original's acknowledged `running` is `stopped` on all servers.

**Cause.** The replacement recovers that write from the peer. It has won over a higher version, so `rewrite_winners` gives it a new one, and makes it `stopped` because it is of another boot.
That copy has the same write version and a higher version, so it wins at the original.

**Fix.** In `recover_entry`, a running row wins over a `stopped` copy of the same write from a history of another boot. A client's stop is a write of its own, so it still wins.
If the running row is not of the current boot either, `rewrite_winners` stops it again. The fix needs that of K460, since the merge deletes the row's old version.

| Rejected, by reasoning | Why |
| --- | --- |
| Put the copy in doubt, or keep it running below the minimum routable version | It still wins at the original, and is unroutable |
| Prefer the running row within one boot too | There the `stopped` copy replaces a withdrawn row, and stands for a lost stop |

**Cost.** One more rewrite of such a row. Until the handover, the replacement's side lists it as `stopped`.

**What remains.** By reasoning, the replacement of a withdrawn row loses in the same way if another host has written it, and the original returns from a backup without a reboot. The original has then lost the stop itself, as in K27.

**Tests.** `tests/faults/identity/handover_stops_running_instance_of_original.py`, which failed without the fix, and the simulator's `handover_keeps_the_running_rows_that_the_replacement_has_recovered`.
