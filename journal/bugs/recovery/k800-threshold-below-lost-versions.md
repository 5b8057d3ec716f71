# K800: the threshold of unverified rows can be below the lost versions

Open. `tests/faults/recovery/clock_behind_routes_unverified_row.py` shows it.

A start without its table marks the writes below `min_verified_version` as [unverified](../../design/unverified-rows.md). That version is the higher of the Unix time and
the versions that the start has seen. So it is above all lost versions only if the clock is not behind them. An earlier step forward has the same effect as a step back, since versions keep it.
A holder that returns later brings rows above the threshold, and they are routed while another member, which has their stops, is still silent.

No fix was attempted. From the code, it needs three changes, since three rules compare versions:

| Rule | Change |
| --- | --- |
| `History::is_unverified` | Decide by the writer: it is verified if its table has a writer whose record has the threshold |
| `Lineage::find_min_verified_version` takes the writer of the highest rank, which can be a lost one | Keep a threshold until a writer that has its record in its base lowers it |
| `History::has_live_writer_below` omits the threshold if all lost writers start above it | Ask for a writer of another table instead |

The second risks the mistake that the design records: a predecessor's threshold made conflicts of its successor's new rows.
