# K500: a handover stops the original's running instance

**Found by** a model that tested removals and replacements. 0.2.0 held in its one run.

**Symptom.** A cut-off server and its replacement both write one row, the original last. A peer of the original rejoins first. After the handover, the original's acknowledged `running` is `stopped` on all servers.

**Cause.** The replacement recovers that write from the peer. It has won over a higher version, so `rewrite_winners` gives it a new one, and makes it `stopped` because it is of another boot.
That copy has the same write version and a higher version, so it wins at the original.

**Test.** `tests/faults/handover_stops_running_instance_of_original.py`.
