# A watch that was requested during a pause stayed stale

**Found by** a model that tested f542e0d.

**Symptom.** A request waited 6 s for a paused agent. By the [rule for `elapsed_ms`](k113-slow-watch.md), every later commit was 6 s old.

**Cause.** The client counts from its send, and the agent from its read. The rule had no way to shed the difference.

**Fix.** The rule in docs/api.md has the client reconnect if the response takes over 1 s to begin. The agent is unchanged, and no client in this repository computes the age.

**Rejected, by reasoning.** The agent cannot measure the wait on a Unix socket or behind a proxy. A client that counted from the response would underestimate all ages if it read that late.

**Cost.** A second request after a slow response.

**Tests.** `watch_opened_during_pause_stays_stale.py`. Its client follows the new rule, and fails without the reconnect.
