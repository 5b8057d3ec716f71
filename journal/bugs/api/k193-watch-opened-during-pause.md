# A watch that was requested during a pause stayed stale

**Found by** a model that tested f542e0d.

**Symptom.** A request waited 6 s for a paused agent. By the [rule for `elapsed_ms`](k113-slow-watch.md), every later commit was 6 s old.

**Cause.** The client counts from its send, and the agent from its read. The rule had no way to shed the difference.

**First fix.** The rule in docs/api.md had the client reconnect if the response took over 1 s to begin. A client without that still stayed stale.

**Fix.** Over TCP, `elapsed_ms` counts from the time at which the kernel received the request (`tcpi_last_data_recv`), less one tick. That is never before the
client has sent it, so no age is too low.

**Unix sockets.** The kernel records no such time for a Unix stream socket. On Linux 7.3, `SO_TIMESTAMP`, `SO_TIMESTAMPNS` and `SO_TIMESTAMPING` gave no control message there, while the first two
did on `SOCK_SEQPACKET`, which HTTP clients do not use. But such a client shares the agent's monotonic clock, so the response now has the origin of `elapsed_ms` on that clock, in `zroute-request-time-ms`.
A new field of `commit` would have broken programs that match `WatchEvent::Commit`. Refusing a watch after a pause or a start would have failed requests that did not wait.

**No value of `elapsed_ms` avoids it.** Let a request be sent at the start of a wait of W that the agent cannot see, or at its end. The agent's inputs are equal, so it sends the same values. In the second case they must not exceed the
true time since the send, or ages would be too low. So in the first case each age is too high by W. That leaves a client on another host behind a proxy, which shares no clock. It sees the wait itself, and reconnects.

**Cost.** One system call for each watch.

**Tests.** `watch_opened_during_pause_stays_stale.py`, whose client does not reconnect, failed before the fix, and with `--unix` before the header.
