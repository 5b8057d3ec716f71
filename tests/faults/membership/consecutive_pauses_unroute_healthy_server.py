"""Two pauses of under 4 s, of a server and then of its only relay, make other nodes give a fresh empty answer for its
app.

Promise: docs/guarantees.md, a pause of up to 4 s changes no route; docs/guarantees.md; docs/guarantees.md;
docs/guarantees.md.
Trigger: two observers reach the server only through one relay. The server is paused for 3.9 s, and then the relay.
Expected: the observers never give a fresh empty answer.
Got: they do until the relay continues.
--control leaves 3 s between the pauses.
"""

# case: fixed K84

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Fleet, make_upsert, report_result
from polling import sample_values

PAUSE_S = 3.9

with Fleet(4, ["nrt", "syd", "iad", "iad"]) as fleet, ThreadPoolExecutor() as pool:
    server, relay, *observers = fleet.nodes
    server.commit_changes([make_upsert("web-1", "web")])
    time.sleep(3)
    fleet.cut_network([server], observers)
    time.sleep(12)
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 20)
    sampling = pool.submit(sample_values, lambda: [node.get_route_ids("web") for node in observers], 15)
    server.pause()
    time.sleep(PAUSE_S)
    if IS_CONTROL:
        server.resume()
        time.sleep(3)
    relay.pause()
    server.resume()
    time.sleep(PAUSE_S)
    relay.resume()
    samples = sampling.result()
    report_result(
        any([] in answers for _, answers in samples),
        f"the observers' fresh routes by seconds since the first pause: {samples}",
    )
