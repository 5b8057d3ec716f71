# Deltas in the identity check

Nearly every write of `tests/soak/identity` had a new address, so its load had few deltas. Each host now has six further rows, `delta-0` to `delta-5`, that mostly change only their weight or state.

For those rows one serial has two states, so `check.py` matches a shown row with its writes by serial and state (`may_show_state`). The rules for all other rows are unchanged.
