# K53: checks passed, or never failed, without an instance

**Found by** a model that tested the API.

**Symptom.** Rows at closed ports of the agent's own host became routes. And a dead instance stayed routed after the host had lost
its only IPv6 address.

**Cause.** The kernel can pick the checked port as the source port, and TCP then connects the socket to itself. A missing source address
gives `EADDRNOTAVAIL`, which the agent always took for a lack of ports, and so skipped the attempt.

**Fix.** A connection whose two ends are equal counts as refused, and is reset so that the port is free at once. After
`EADDRNOTAVAIL` the agent connects a UDP socket, which needs the address but no TCP port. If that fails alike, the instance is unreachable.

**Cost.** One `getsockname` for each connection.

**Tests.** In `tests/faults`: `tcp_check_passes_by_self_connection.py` and `check_skipped_forever_without_source_address.py`.
