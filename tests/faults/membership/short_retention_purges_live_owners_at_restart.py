"""With a `retention` below its downtime, a restarted agent purges all live owners from a table that is still fresh.

Promise: docs/guarantees.md, docs/runbook.md (a restart within 4 s changes no route), docs/protocol.md (only a dead
owner's rows are purged).
Trigger: `--retention=1s`, which the agent accepts, and an agent restart with 1.5 s of downtime.
Expected: shared-memory lookups keep their route.
Got: ZROUTE_NO_ROUTE, which is fresh and empty, for a healthy owner's instance until the agent has fetched it again.
--control keeps the default retention.
"""

# case: fixed K7

import ctypes
import sys
import time

from harness import BIN_DIRECTORY, Fleet, make_upsert, report_result

ZROUTE_OK, ZROUTE_NO_ROUTE = 0, 1


class ZrouteString(ctypes.Structure):
    _fields_ = [("data", ctypes.c_char_p), ("length", ctypes.c_size_t)]


library = ctypes.CDLL(str(BIN_DIRECTORY / "libzroute_c.so"))
library.zroute_pick.argtypes = [ctypes.c_void_p, ZrouteString, ctypes.c_void_p, ctypes.c_uint64, ctypes.c_void_p]

with Fleet(4, extra_arguments=[] if "--control" in sys.argv else ["--retention=1s"]) as fleet:
    owner, observer = fleet.nodes[1], fleet.nodes[3]
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 10)
    table, route = ctypes.c_void_p(), ctypes.create_string_buffer(1024)
    assert library.zroute_open(bytes(observer.table_path), ctypes.byref(table), None, ctypes.c_size_t(0)) == ZROUTE_OK
    time.sleep(3)
    observer.kill()
    time.sleep(1.5)
    observer.start()
    deadline, statuses = time.monotonic() + 5, []
    while time.monotonic() < deadline:
        statuses.append(library.zroute_pick(table, ZrouteString(b"web", 3), None, 0, route))
        time.sleep(0.001)
    report_result(
        ZROUTE_NO_ROUTE in statuses,
        f"{statuses.count(ZROUTE_NO_ROUTE)} of {len(statuses)} lookups, 1 ms apart, were fresh and empty",
    )
