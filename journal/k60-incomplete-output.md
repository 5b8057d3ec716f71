# K60: incomplete output looks complete

**Found** by a model that tested the API from the outside.

**A listing over HTTP/1.0** ended regularly after a part of its rows when the agent stopped. That protocol has no chunks, so the close is the only
end marker, and the kernel closes regularly even for a killed process. Such a connection now has a linger time of zero until the response is complete, so any
other end is a reset. `tests/faults/truncated_listing_ends_regularly_over_http_1_0.py` shows it. A Unix socket has no reset, so HTTP/1.0 over it is not fixed.

**A watch** shows a small transaction in parts, because no line marks the end of one. That is open; `watch_shows_part_of_a_transaction.py` shows it.
