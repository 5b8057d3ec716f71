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
