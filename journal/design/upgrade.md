# The upgrade from 0.1.0

## Problem

Protocol 2 and layout 2 keep no code for their predecessors. In a rolling upgrade each part of the fleet declares the other dead.

## Options

| Option | Result |
| --- | --- |
| Restart 12 servers over 20 s (`zroute-proxy-lab upgrade --window 20000`) | HAProxy failed 43% and 49% of its requests, and the last server's old example proxy 38%. No row was lost |
| A second fleet on other ports | Not built. It needs no deadline, but every orchestrator must write to both fleets, and every server moves its ports twice |
| Restart them within 3 s | Chosen. None of 46,642 requests failed, and all 11,892 acknowledged transactions were kept |

Within 3 s no old agent sees a death, so each old table keeps all routes. An old reader cannot open the new file and stays on the
old one, stale. A new agent publishes nothing until as many members as it has stored are reachable, or for 10 s.

The runs were on a machine with a load average near 50. The step is not measured on a larger fleet, whose cold start may exceed
those 10 s.

## One failed request through HAProxy

A later run failed 1 of HAProxy's 9,413 requests with "No server is available". Every SRV target had been renamed since 0.1.0, from
`HASH.REGION.APP` to `HASH.ID.REGION.APP`. HAProxy matches servers by target, and may remove the old one before it adds the new one.

HAProxy 2.6 with the example configuration of 0.1.0, a mock DNS server, one instance and 11,000 requests/s:

| Answers | Failed requests |
| --- | --- |
| Unchanged, with and without outages | 0 of 1,060,000 |
| The target is renamed about 130 times | 4 of 1,710,000 |
| The same, with `hold obsolete` | 0 of 1,340,000 |

`hold obsolete` needs a reload before the upgrade, and delays stops. So the targets keep their released names, and only a name with
256 instances or more adds the ID, where the search by hash fails. HAProxy's subset of such a name changes with each restart anyway.

The rate above makes the failed run unlikely, at 400 requests/s, so a brief wrong answer was the other suspect. The upgrade test now
queries both agents every 5 ms, and fails on NXDOMAIN or on any change of the targets.
