# K44: a large replacement or a burst of stops masked a healthy owner

**Found by** a model that tested overload.

**Symptom.** With default settings, all peers answered 503 for an owner's apps for about 3 s after it had replaced 100,000 of
220,000 rows, or while it stopped 6,000 rows of 1 KB a second.

**Cause.** Receivers counted a transaction's new rows without its deletes. They also charged stops to the live rate, from which
owners exempt them.

**Fix.** The doubled row budget of [K42](k42-receivers-refuse-admitted-rows.md) holds the rows before and after any admitted write.
A live transaction that only stops, drains, unroutes or deletes stored rows is not charged. Exempting every unroutable change would have
let a faulty owner flood without limit; this way each exempt change uses up a state of a row.

**Cost.** A receiver validates a live transaction before it applies the rate, and looks up each stopped row once more. Stops that
overtake the write of their rows still count, against a burst of 4 MiB.

**Tests.** `stops_of_stored_rows_neither_have_a_live_rate_nor_use_it_up`. In `tests/faults`:
`replacement_masks_its_owner_everywhere.py` and `burst_of_stops_masks_its_owner_everywhere.py`.
