"""While any app changes, xDS reads every large subscribed app again in each poll, which delays all clients' stops.

Promise: XDS-2 (docs/xds.md: changes are noticed within 25 ms) and PROXY-1 (1.4 s), at the write rate of BRIEF-10.
Trigger: one stream subscribes to 40 apps of 1,000 instances, which never change. Another app changes up to 1,000
times a second. Then a server without instances drains, which changes the stamp of every app. No fault.
Expected: the xDS thread reads the 40 apps once, and then sends each stop of a small app within 25 ms.
Got: it reads them in every poll for as long as the writes last, and uses all the CPU time that it gets. Each stop
waits for one or more whole passes, whose time grows with the subscribed rows. A new stream has the same effect.
Cause: crates/zroute-xds/src/assignments.rs:138 discards an app's stamp if the stamp of the whole table has changed
during the read, so an app whose read outlasts the interval between two commits never gets one.
--control drains before the writes begin. The verdict is by the thread's CPU time, so it does not depend on the load.
The Python interpreter needs grpcio.
"""

# case: fixed K1125

import contextlib
import http.client
import itertools
import json
import queue
import statistics
import tempfile
import threading
import time
from pathlib import Path

import grpc

from connectors_support import get_address
from harness import API_PORT, IS_CONTROL, REQUEST_ERRORS, XDS_PORT, Fleet, make_upsert, report_result, wait_until
from inspection import list_thread_names

APPS = [f"app{index}" for index in range(40)]
METADATA = {f"label-{index}": "value" for index in range(20)}
STOP_COUNT, MAX_CPU_SHARE = 10, 0.1
METHOD = "/envoy.service.discovery.v3.AggregatedDiscoveryService/StreamAggregatedResources"
TYPE_URL = "type.googleapis.com/envoy.config.endpoint.v3.ClusterLoadAssignment"


def encode_request(nonce: str) -> bytes:
    fields = [*((3, name) for name in [*APPS, "probe"]), (4, TYPE_URL), (5, nonce)]
    return b"".join(bytes([number << 3 | 2, len(text)]) + text.encode() for number, text in fields)


def follow_endpoints() -> None:
    requests = queue.Queue()
    requests.put(encode_request(""))
    with contextlib.suppress(grpc.RpcError), grpc.insecure_channel(f"{edge.ip}:{XDS_PORT}") as channel:
        for version, response in enumerate(channel.stream_stream(METHOD)(iter(requests.get, None)), 1):
            requests.put(encode_request(str(version)))
            probe_times.extend([time.monotonic()] * (b"\x05probe" in response))


def change_other_app() -> None:
    connection = http.client.HTTPConnection(edge.ip, API_PORT)
    with contextlib.suppress(*REQUEST_ERRORS):
        for index in itertools.count():
            row = make_upsert("other", "other", weight=index % 1000 + 1)
            connection.request("POST", "/v1/transactions", json.dumps({"changes": [row]}))
            connection.getresponse().read()
            write_times.append(time.monotonic())
            time.sleep(0.001)


def read_cpu_time() -> float:
    return int(Path(f"/proc/{edge.process.pid}/task/{thread_id}/schedstat").read_text().split()[0]) / 1e9


# On tmpfs, the rate of commits does not depend on the disk.
tempfile.tempdir = "/dev/shm"
with Fleet(2, ["nrt"]) as fleet:
    edge, idle_server = fleet.nodes
    for app in APPS:
        edge.commit_changes(
            [make_upsert(f"{app}-{index}", app, address=get_address(index), metadata=METADATA) for index in range(1000)]
        )
    thread_id = next(key for key, name in list_thread_names(edge.process.pid).items() if name == "xds")
    probe_times, write_times, delays = [], [], []
    threading.Thread(target=follow_endpoints, daemon=True).start()
    wait_until(lambda: probe_times, 60, "the stream has all apps")
    if IS_CONTROL:
        idle_server.run_cli("drain", "--wait", check=True)
        time.sleep(3)
    threading.Thread(target=change_other_app, daemon=True).start()
    idle_server.run_cli("drain", "--wait", check=True)
    time.sleep(3)

    start_time, start_cpu_time, start_write_count = time.monotonic(), read_cpu_time(), len(write_times)
    for state in ["running", "stopped"] * STOP_COUNT:
        update_count = len(probe_times)
        edge.commit_changes([make_upsert("probe", "probe", state)])
        commit_time = time.monotonic()
        wait_until(lambda count=update_count: len(probe_times) > count, 60, "the stream has the change")
        delays.append(probe_times[-1] - commit_time)
        time.sleep(0.3)
    duration_s = time.monotonic() - start_time
    cpu_share = (read_cpu_time() - start_cpu_time) / duration_s

report_result(
    cpu_share > MAX_CPU_SHARE,
    f"at {(len(write_times) - start_write_count) / duration_s:.0f} writes a second, xDS used {cpu_share:.0%} of a core "
    f"for {duration_s:.0f} s, and sent changes after {statistics.median(delays):.2f} s, at most {max(delays):.2f} s",
)
