"""A pick with a key or filter panics in an atexit handler or a thread's destructor, if that thread has made one before.

Promise (crates/zroute-c/include/zroute.h, docs/libzroute.md): every C function is thread-safe until zroute_close;
ZROUTE_ERROR_INTERNAL is "a bug in the library".

Trigger: a program picks with a key in main, and again in an atexit handler (to flush its logs to an app, say).
Expected: ZROUTE_OK twice.
Got: a panic message and ZROUTE_ERROR_INTERNAL (-6).
--control makes both picks in main.
"""

# case: fixed K77

import subprocess
import sys
from pathlib import Path

from harness import Fleet, make_upsert, report_result
from library_client import build_c_program

with Fleet(1) as fleet:
    fleet.nodes[0].commit_changes([make_upsert("web-1", "web")])
    program = build_c_program(Path(__file__).with_name("library_exit_client.c"), fleet.directory)
    result = subprocess.run(
        [program, fleet.nodes[0].table_path, *sys.argv[1:]], capture_output=True, text=True, check=True
    )
    report_result(result.stdout.split() != ["0", "0"], f"statuses {result.stdout.split()}")
