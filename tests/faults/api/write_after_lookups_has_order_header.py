"""The response to a write has Zroute-Order, also on a connection that has sent only lookups.

Promise: docs/api.md#giving-up-on-a-write. It had promised the header for any request, but a lookup's response can lack it.
Trigger: a client sends `Zroute-Order: 0` with each request, and its first on a connection is a lookup.
Expected: the response to its write has the header.
"""

# case: fixed K1205

import http.client

from harness import API_PORT, Fleet, report_result

LOOKUP_PATHS = ["/v1/routes/web", "/v1/routes/web?wait_seconds=1", "/v1/hosts/example.com"]


def get_order_after_lookup(lookup_path):
    connection = http.client.HTTPConnection(fleet.nodes[0].ip, API_PORT, timeout=10)
    for method, path in [("GET", lookup_path), ("DELETE", "/v1/instances/web-1")]:
        connection.request(method, path, headers={"Zroute-Order": "0"})
        response = connection.getresponse()
        response.read()
    return response.getheader("Zroute-Order")


with Fleet(1) as fleet:
    failed_paths = [path for path in LOOKUP_PATHS if get_order_after_lookup(path) is None]
    report_result(bool(failed_paths), f"lookups after which a write's response lacks Zroute-Order: {failed_paths}")
