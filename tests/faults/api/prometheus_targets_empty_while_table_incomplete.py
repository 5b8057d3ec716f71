"""An agent that hears no peer tells Prometheus, with status 200, that a running app has no instance.

Promise: an empty answer is fresh only if the agent knows that no instance runs (docs/guarantees.md). While an owner is
masked or no peer is heard, an app without a live route is stale (docs/concepts.md), and a stale answer over HTTP is a
503 (docs/api.md).
Trigger: the gossip of the agent that Prometheus asks is cut for 10 s. The instances and their owners keep running.
Expected: an error status, on which Prometheus keeps its targets, or the last known instances.
Got: `200 []` while /v1/routes gives 503. Prometheus drops every target, and counts no discovery failure.
--control leaves out the cut. If `prometheus` is on PATH, its number of targets is reported too.
"""

# case: fixed K59

import json
import shutil
import subprocess
import sys
import time
import urllib.request

from connectors_support import APP, create_fleet, write_instances
from harness import API_PORT, report_result, wait_until


def count_prometheus_targets() -> int:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open("http://127.0.0.1:9090/api/v1/targets") as response:
        return len(json.load(response)["data"]["activeTargets"])


with create_fleet(["nrt", "nrt", "syd"]) as fleet:
    observer, *owners = fleet.nodes
    for index, owner in enumerate(owners):
        write_instances(owner, [index])
    targets_path = f"/v1/prometheus/targets?app={APP}"
    wait_until(lambda: len(observer.get_json(targets_path)) == 2, 10, "both instances are listed")
    if has_prometheus := bool(shutil.which("prometheus")):
        discovery = {"url": f"http://{observer.ip}:{API_PORT}{targets_path}", "refresh_interval": "1s"}
        config_path = fleet.directory / "prometheus.yml"
        config_path.write_text(json.dumps({"scrape_configs": [{"job_name": APP, "http_sd_configs": [discovery]}]}))
        subprocess.Popen(
            ["prometheus", f"--config.file={config_path}", "--web.listen-address=127.0.0.1:9090"],
            cwd=fleet.directory,
            stderr=subprocess.DEVNULL,
        )
        wait_until(lambda: count_prometheus_targets() == 2, 40, "Prometheus has both targets")
    if "--control" not in sys.argv:
        fleet.cut_network([observer])
    time.sleep(18 if has_prometheus else 10)
    routes_status = observer.send_request("GET", f"/v1/routes/{APP}")[0]
    status, body = observer.send_request("GET", targets_path)
    target_count = len(json.loads(body)) if status == 200 else None
    suffix = f"; Prometheus has {count_prometheus_targets()} of 2 targets" if has_prometheus else ""
    report_result(
        target_count == 0,
        f"/v1/routes gave {routes_status}; the targets gave {status} with {target_count} targets{suffix}",
    )
