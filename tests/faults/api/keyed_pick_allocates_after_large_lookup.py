"""A pick with a key allocates again after each lookup of its thread that returned over 512 instances with a key or
filter.

Promise (crates/zroute-c/include/zroute.h): zroute_pick "allocates only during a thread's first calls".

Trigger: one thread alternates zroute_lookup (key, limit 1,000) and zroute_pick (key) on an app of 600 instances.
Expected: no allocation in picks 1,001 to 2,000.
Got: 5 in each.
--control uses a limit of 8.
"""

# case: fixed K77

import subprocess
import sys
from pathlib import Path

from harness import Fleet, make_upsert, report_result
from library_client import build_c_program

with Fleet(1) as fleet:
    fleet.nodes[0].commit_changes([make_upsert(f"web-{index}", "web") for index in range(600)])
    program = build_c_program(Path(__file__).with_name("library_allocation_client.c"), fleet.directory)
    count = int(
        subprocess.check_output([program, fleet.nodes[0].table_path, "8" if "--control" in sys.argv else "1000"])
    )
    report_result(count > 0, f"{count} allocations in 1,000 picks")
