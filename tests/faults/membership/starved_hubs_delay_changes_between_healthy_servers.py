"""While both hubs of a region are starved of CPU, changes between the other servers take up to 10 s.

Promise: P3 (99% of servers route by a change within 2 s on a healthy network).
Trigger: both hubs of one of three regions run for 2 ms after each pause of 400 ms, under 2,000 changes/s.
--control has no pauses.
Expected: between the other servers, the 99th percentile of the propagation time is at most 2 s. No server counts another as
dead, and only a starved hub's table turns stale. With --fresh-hubs that must not either, which depends on the machine's speed.
"""

# case: fixed timed K260
# case: open timed K92 -- --fresh-hubs

import runpy
import sys

import harness  # noqa: F401  (enters the namespaces with the original arguments)

fault_options = [] if "--control" in sys.argv else ["starve=400", "victims=2"]
stale_options = [] if "--fresh-hubs" in sys.argv else ["victims_may_be_stale=1"]
sys.argv[1:] = [*fault_options, *stale_options, "rate=2000", "batch=2", "seconds=15"]
runpy.run_module("propagation_load")
