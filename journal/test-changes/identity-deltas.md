# Deltas in the identity check

Nearly every write of `tests/soak/identity` had a new address, so its load had few deltas. Each host now has six further rows, `delta-0` to `delta-5`, that mostly change only their weight or state.

For those rows one serial has two states, so `check.py` matches a shown row with its writes by serial and state (`may_show_state`). The rules for all other rows are unchanged.

Seed 101 with `--fault leave_and_return` failed "transactions are atomic" with six empty answers. All lay between a leave, which deletes both rows of the swap, and the next write of them.
The rule had relied on the exemption for an outage of over 3 s, and this one took 0.8 s. It now needs no route while that delete may be visible, and still allows at most one.
