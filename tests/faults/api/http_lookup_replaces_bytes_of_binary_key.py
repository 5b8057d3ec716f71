"""HTTP lookups order the instances differently from the libraries for a key that is not UTF-8, and merge distinct keys.

Promise (docs/selection.md): Rust, C and Go have the same options as HTTP. The order depends only on the key, the
options and the routes, and an instance is first for a share of the keys in proportion to its weight. A key has up to
1,024 bytes.
Trigger: no fault. The keys are the four bytes of 1,000 client addresses, percent-encoded for HTTP. The app has 8
instances of equal weight.
Expected: HTTP and libzroute pick the same instance for each key, or HTTP refuses the key with 400.
Got: the query parser replaces invalid UTF-8 with U+FFFD, so all keys are equal and get one instance, with status 200.
--control uses the text form of the addresses.
"""

# case: fixed K1064

import collections
import ctypes
import ipaddress
import urllib.parse

from harness import IS_CONTROL, Fleet, make_upsert, report_result
from library_client import OK, Route, String, Table, create_query, wrap_string


def pick_through_library(key: bytes) -> str:
    query, route = create_query(), Route()
    query.key = String(key, len(key))
    arguments = (wrap_string("web"), ctypes.byref(query), ctypes.c_uint64(0), ctypes.byref(route))
    assert table.library.zroute_pick(table.handle, *arguments) == OK
    return route.id.decode()


def pick_through_http(key: bytes) -> str | None:
    """Return None if the agent refuses the key."""
    body = agent.get_json(f"/v1/routes/web?limit=1&key={urllib.parse.quote_from_bytes(key)}")
    return body["routes"][0]["id"] if "routes" in body else None


with Fleet(1) as fleet:
    agent = fleet.nodes[0]
    agent.commit_changes([make_upsert(f"web-{index}", "web") for index in range(8)])
    table = Table(agent.table_path)
    addresses = [ipaddress.ip_address(f"192.168.{128 + index // 100}.{128 + index % 100}") for index in range(1000)]
    keys = [str(address).encode() if IS_CONTROL else address.packed for address in addresses]
    picks = [(pick_through_http(key), pick_through_library(key)) for key in keys]
    mismatch_count = sum(http_pick not in (None, library_pick) for http_pick, library_pick in picks)
    http_counts, library_counts = (sorted(collections.Counter(side).values()) for side in zip(*picks))
    report_result(
        mismatch_count > 0,
        f"{mismatch_count} of {len(keys)} keys differ; "
        f"keys per instance: HTTP {http_counts}, libzroute {library_counts}",
    )
