# K800: the threshold of unverified rows can be below the lost versions

`tests/faults/recovery/clock_behind_routes_unverified_row.py` tests it.

A start without its table marks the writes below `min_verified_version` as [unverified](../../design/unverified-rows.md). That version is the higher of the Unix time and
the versions that the start has seen. So it is above all lost versions only if the clock is not behind them. An earlier step forward has the same effect as a step back, since versions keep it.
A holder that returns later brings rows above the threshold, and they are routed while another member, which has their stops, is still silent.

**Fix.** The threshold applies to the start of a write's writer, so it covers every later change of a known writer. A merge raises it above the writers that it brings.
The writers of the table that has set it are exempt, so a client's new writes stay routed when it rises above them.

A writer that the owner has never seen counts as unverified only from the owner's merge on, whatever the clocks say. Covering it earlier needs a threshold in the record of every new server.
That made conflicts of a successor's new rows, as [the design](../../design/unverified-rows.md#mistakes-on-the-way) records.

The first version failed seed 20000719: a restored virtual machine takes a new table id, so a merge raised its unused threshold above its own earlier writers. A restore now drops such a threshold.
