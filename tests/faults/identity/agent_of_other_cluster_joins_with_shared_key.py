"""An agent of another cluster joins because it has this cluster's key, and its rows are routed (K304).

Promise: docs/configuration.md (`cluster`).
Trigger: a running server of another cluster gets this cluster's key file, and has its addresses in `join`.
Expected: neither cluster lists the other's servers or routes, and both sides warn.
"""

# case: fixed K304

from cluster_keys import create_key_file
from harness import Fleet, make_upsert, report_result, wait_until
from polling import is_true_within

with Fleet(2) as fleet:
    seed = fleet.nodes[0]
    outsider = fleet.add_node("outsider", "nrt")
    outsider.key_file = create_key_file(fleet, "other.key")
    outsider.extra_arguments = ["--cluster=other"]
    outsider.start([seed], bootstrap=True)
    wait_until(outsider.is_ready, 20, "the other cluster is founded")
    outsider.commit_changes([make_upsert("web-1", "web")])
    outsider.key_file.write_bytes(fleet.key_file.read_bytes())
    has_joined = is_true_within(lambda: seed.get_route_ids("web") or seed.get_json("/v1/status")["alive_count"] > 2, 15)
    warnings = [" ".join(node.get_json("/v1/status")["warnings"]) for node in (seed, outsider)]
has_warnings = all("different cluster name" in text for text in warnings)
report_result(has_joined or not has_warnings, f"joined: {has_joined}; warnings: {warnings}")
