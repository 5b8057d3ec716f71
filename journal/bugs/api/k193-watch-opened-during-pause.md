# A watch that was requested during a pause stayed stale

**Found by** a model that tested f542e0d.

**Symptom.** A request waited 6 s for a paused agent. By the [rule for `elapsed_ms`](k113-slow-watch.md), every later commit was 6 s old.

**Cause.** The client counts from its send, and the agent from its read. The rule had no way to shed the difference.

**First fix.** The rule in docs/api.md had the client reconnect if the response took over 1 s to begin. A client without that still stayed stale.

**Fix.** Over TCP, `elapsed_ms` counts from the time at which the kernel received the request (`tcpi_last_data_recv`), less one tick. That is never before the
client has sent it, so no age is too low.

**What remains.** The kernel records no such time for a Unix stream socket, and the agent cannot see a wait in a proxy. Assuming that a request has waited for the
agent's whole pause would make ages too low, and so would a client that counts from the response. The rule to reconnect stays for those two.

**Cost.** One system call for each watch.

**Tests.** `watch_opened_during_pause_stays_stale.py`, whose client does not reconnect, failed before the fix. With `--unix` it is expected to fail.
