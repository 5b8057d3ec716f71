"""After a path's delay rises, links without loss or a queue are throttled, and changes take over 4 s.

Promise: P3 (99% of servers route by a change within 2 s on a healthy network).
Trigger: the one-way delay between regions rises from 50 to 300 ms, with 20 ms of jitter, under 2,000 changes/s of
rows with 800 bytes of metadata. --control has 300 ms from the start.
Expected: the 99th percentile of the propagation time is at most 2 s.
"""

# case: open timed K198

import runpy
import sys

import harness  # noqa: F401  (enters the namespaces with the original arguments)

delay_options = ["delay=300"] if "--control" in sys.argv else ["delay=50", "step=250"]
sys.argv[1:] = [*delay_options, "jitter=20", "rate=2000", "batch=4", "size=400", "seconds=25"]
runpy.run_module("propagation_load")
