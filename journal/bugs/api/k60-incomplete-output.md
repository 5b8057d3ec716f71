# K60: incomplete output looks complete

**Found** by a model that tested the API from the outside.

**A listing over HTTP/1.0** ended regularly after a part of its rows when the agent stopped. That protocol has no chunks, so the close is the only
end marker, and the kernel closes regularly even for a killed process. Such a connection now has a linger time of zero until the response is complete, so any
other end is a reset. `tests/faults/api/truncated_listing_ends_regularly_over_http_1_0.py` shows it.

The linger time has no effect on a Unix socket, but Linux resets one that is closed with unread input. A connection that does not begin with an HTTP/1.1 request
therefore leaves the last byte of its input in the kernel until the response is complete. Refusing HTTP/1.0 would have broken nginx's default `proxy_pass`. It costs one more system
call for each connection, and three for each read of such a connection, whose lookups run on the request threads. `truncated_listing_ends_regularly_over_unix_socket.py` fails without it.

**A watch** showed a small transaction in parts, because no line marked the end of one. A `commit` line now follows the changes of each step of the
protocol. A mark after each transaction would not be enough: a stop can overtake a start within one step, and the gap has then closed before a watcher hears of it.
It costs at most one line of about 40 bytes for each write to the socket. A client gains only if it waits for the line.
`watch_shows_part_of_a_transaction.py` fails without it, but accepts any marker, so `every_commit_has_whole_transactions` checks the positions.
