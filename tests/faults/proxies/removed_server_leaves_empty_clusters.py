"""The apps of a removed server stay as empty xDS clusters until the retention period ends.

Promise: docs/runbook.md (a removal hides the server and its rows).
Trigger: the only server of an app dies and is removed. Then the observer's agent restarts, and the server returns with its disk.
Expected: while it is removed, only the history names the server or the app. After its return the app is routed again.
"""

# case: fixed K740

import json
import urllib.request

from connectors_support import APP, create_fleet, probe_proxy, start_backend, start_proxy, write_instances
from harness import report_result, wait_until
from inspection import run_checked
from lifecycle import restart_node
from network_clients import iterate_watch, query_dns
from polling import is_true_within

ADMIN_PORT = 9901
ADMIN_SETTING = f"admin: {{ address: {{ socket_address: {{ address: 127.0.0.1, port_value: {ADMIN_PORT} }} }} }}"
NXDOMAIN = 3
LISTING_PATHS = ("/v1/apps", "/v1/instances", "/v1/members", "/v1/regions", f"/v1/apps/{APP}/explain", "/metrics")


def list_traces() -> list[str]:
    """Return the interfaces that name the app or its server."""
    with urllib.request.urlopen(f"http://127.0.0.1:{ADMIN_PORT}/clusters", timeout=5) as response:
        texts = {"xds": response.read().decode()}
    for path in LISTING_PATHS:
        status, body = peer.send_request("GET", path)
        assert status == 200, f"{path} has the status {status}"
        texts[path] = body.decode()
        if "explain" in path:
            # The history describes the past, which a removal does not change.
            texts[path] = json.dumps({**json.loads(body), "history": []})
    texts["members --dead"] = run_checked(peer, "members", "--dead")
    texts["watch"] = ""
    for line in iterate_watch(peer):
        texts["watch"] += repr(line).replace("'", '"')
        if line["type"] == "synced":
            break
    traces = [name for name, text in texts.items() if APP in text or f'"{owner.name}"' in text]
    traces += ["members --dead"] * (owner.name in texts["members --dead"])
    return traces + ["dns"] * (query_dns(peer, APP)[0] != NXDOMAIN)


with create_fleet(["nrt", "nrt", "syd"]) as fleet:
    observer, peer, owner = fleet.nodes
    start_backend()
    write_instances(owner, [0])
    wildcard = (f"zroute.apps: [{APP}]", "unused: key")
    start_proxy(fleet, "envoy", [wildcard, ("static_resources:", f"{ADMIN_SETTING}\nstatic_resources:")])
    assert {"xds", "dns", "watch", "/v1/apps", "/v1/members"} <= set(list_traces()), "a check finds no live server"
    owner.kill()
    wait_until(lambda: observer.run_cli("member", "remove", owner.name).returncode == 0, 30, "the removal")
    is_true_within(lambda: not list_traces(), 10)
    traces = list_traces()
    restart_node(observer)
    is_true_within(list_traces, 4)
    traces += list_traces()
    restart_node(owner)
    is_routed = is_true_within(lambda: probe_proxy("envoy").status == 200, 10)
report_result(bool(traces) or not is_routed, f"the removed server is in {traces}; routed after its return: {is_routed}")
