"""A proxy under load keeps its connection to an instance that one transaction replaced at the same address.

Promise (P6, docs/guarantees.md): a proxy follows a stop at most 1.4 s after its agent.
Trigger: instance "old" passes its address to "new" and still serves its open connections. One transaction writes both.
Expected: "new" answers every request that starts 1.4 s later. The argument is haproxy, nginx, caddy, envoy or grpc.
--shared first adds 64 light instances, and one that stays in the locality.
--late lets "old" accept connections for 0.9 s after its stop. It closes the open ones after 0.6 s, so that the proxy
reconnects in that time whatever their age.
"""

# case: fixed timed K109 -- envoy --shared
# case: fixed timed K109 -- grpc --shared
# case: fixed timed K109 -- nginx
# case: fixed timed K109 -- envoy
# case: fixed timed K109 -- grpc
# case: fixed timed K109 -- caddy
# case: open timed K109 -- nginx --late

import asyncio
import itertools
import sys
import threading
import time
from collections import Counter

from connectors_backend import BackendProtocol
from connectors_support import (
    APP,
    create_fleet,
    get_address,
    record_grpc_load,
    record_load,
    start_backend,
    start_grpc_client,
    start_proxy,
)
from harness import make_upsert, report_result, wait_until

MAX_DELAY_S = 1.4
ADDRESS = "127.0.0.2:9100"
proxy_name, listening_id = sys.argv[1], "old"
transports = []


class InstanceProtocol(BackendProtocol):
    """Answers with the ID of the instance that accepted the connection."""

    def connection_made(self, transport):
        super().connection_made(transport)
        self.body = listening_id.encode()
        transports.append(transport)


loop = asyncio.new_event_loop()
loop.run_until_complete(loop.create_server(InstanceProtocol, *ADDRESS.split(":")))
threading.Thread(target=loop.run_forever, daemon=True).start()
with create_fleet(["nrt"]) as fleet:
    node = fleet.nodes[0]
    light_addresses = [get_address(index) for index in range(64 if "--shared" in sys.argv else 0)]
    light_rows = [make_upsert(f"i{index}", APP, address=value, weight=1) for index, value in enumerate(light_addresses)]
    start_backend()
    node.commit_changes(light_rows or [make_upsert("old", APP, address=ADDRESS)])
    if proxy_name != "grpc":
        start_proxy(fleet, proxy_name)
    with record_grpc_load(start_grpc_client()) if proxy_name == "grpc" else record_load(proxy_name) as responses:
        wait_until(lambda: responses, 30, "the client has its endpoints")
        if light_rows:
            # This instance stays in the locality through the replacement.
            node.commit_changes([make_upsert("other", APP, address=get_address(64))])
        node.commit_changes([make_upsert("old", APP, address=ADDRESS)])
        wait_until(lambda: sum(response.body == "old" for response in responses) > 100, 30, "the load runs")
        listening_id = "old" if "--late" in sys.argv else "new"
        node.commit_changes(
            [make_upsert("old", APP, "stopped", address=ADDRESS), make_upsert("new", APP, address=ADDRESS)]
        )
        deadline = time.monotonic() + MAX_DELAY_S
        time.sleep(0.6)
        if "--late" in sys.argv:
            loop.call_soon_threadsafe(lambda: [transport.close() for transport in transports])
        time.sleep(0.3)
        listening_id = "new"
        time.sleep(3.1)
    counts = Counter(response.body for response in responses if response.start_time > deadline)
    assert counts, "no request started after the deadline"
    if "--late" in sys.argv and "old" not in counts:
        start_times = sorted(response.start_time for response in responses)
        max_gap_s = max(later - earlier for earlier, later in itertools.pairwise(start_times) if earlier < deadline)
        assert max_gap_s < 0.25, f"the load paused for {max_gap_s:.2f} s, in which idle connections may have expired"
    report_result(
        set(counts) - {*light_addresses, get_address(64)} != {"new"},
        f"{proxy_name}'s later requests were answered by {counts.most_common(3)}",
    )
