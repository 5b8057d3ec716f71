"""The restart of all agents with this release keeps the fleet's whole state.

Promise: docs/runbook.md (Upgrade): every row, version, drain and mute is kept.
Trigger: a fleet of 0.3.0 (ZROUTE_0_3_0_BIN_DIR) has rows, deletes, a stop, a lease, a drain, a mute, a rebooted server and
a dead one. All agents are killed, and start with this release. --from-VERSION begins with that release.
Expected: all listings are unchanged, no table that was resumed fetches a row, and the proxy of the earlier release follows
a later write. After a restart without tables, the running servers' rows, the drain and the mute are still there.
"""

# case: fixed
# case: fixed -- --from-0.4.0
# case: fixed -- --from-0.2.0
# case: fixed -- --from-0.1.0

import http.client
import os
import subprocess
import sys
from pathlib import Path
from typing import Any

import harness
from connectors_support import send_request, start_backend, write_instances
from harness import Fleet, Node, make_upsert, report_result, wait_until
from inspection import get_metric, is_dead
from lifecycle import restart_node, start_nodes
from polling import is_true_within

VARIABLES = {
    "--from-0.1.0": "ZROUTE_OLD_BIN_DIR",
    "--from-0.2.0": "ZROUTE_PREVIOUS_BIN_DIR",
    "--from-0.4.0": "ZROUTE_0_4_0_BIN_DIR",
}
old_directory = Path(os.environ[VARIABLES.get(sys.argv[-1], "ZROUTE_0_3_0_BIN_DIR")])
# Release 0.1.0 has no leases, and its table has another format, so a dead server's rows end with it.
is_table_resumed = "--from-0.1.0" not in sys.argv
new_program, harness.ZROUTE = harness.ZROUTE, old_directory / "zroute"
failures = []


def list_state(node: Node, omitted_owner: str | None) -> dict[Any, Any]:
    rows = {key: row for key, row in (node.get_rows() or {}).items() if key[0] != omitted_owner}
    return {**rows, "drained": node.get_json("/v1/status")["drained"]}


def compare_states(nodes: list[Node], expected: dict[str, dict[Any, Any]], omitted_owner: str | None) -> None:
    for node in nodes:
        kept = {key: value for key, value in expected[node.name].items() if key[0] != omitted_owner}
        actual = list_state(node, omitted_owner)
        keys = [key for key in {*kept, *actual} if kept.get(key) != actual.get(key)]
        failures.extend(f"{node.name} had {kept.get(key)} and has {actual.get(key)}" for key in keys[:2])


with Fleet(5) as fleet:
    *running, dead = fleet.nodes
    observer, drained, muting, rebooted = running
    for node in fleet.nodes:
        node.commit_changes([make_upsert(f"i{index}", "api", metadata={"shard": str(index)}) for index in range(3000)])
        node.commit_changes([{"op": "delete", "id": f"i{index}"} for index in range(100)])
        node.commit_changes([make_upsert("i100", "api", "stopped")])
    if is_table_resumed:
        observer.commit_changes([make_upsert("leased", "api", ttl_seconds=3600)])
    assert drained.send_request("PUT", "/v1/drain")[0] == 200
    rebooted.simulate_reboot()
    restart_node(rebooted)
    rebooted.commit_changes([make_upsert("i200", "api", weight=7)])
    start_backend()
    write_instances(observer, [0])
    fleet.wait_for_equal_digests(30)
    assert muting.send_request("PUT", f"/v1/members/{observer.name}/mute")[0] == 204
    dead.kill()
    fleet.wait_for_all(lambda node: is_dead(node, dead) and node.is_ready(), 30, "the killed server is dead")
    states = {node.name: list_state(node, None) for node in running}
    proxy = subprocess.Popen(
        [old_directory / "zroute-example-proxy", "--table-path", observer.table_path], stdout=subprocess.PIPE
    )
    assert proxy.stdout.readline().startswith(b"listening")
    connection = http.client.HTTPConnection("127.0.0.1", 8080, timeout=10)
    assert send_request(connection).status == 200

    harness.ZROUTE = new_program
    for node in running:
        node.kill()
    start_nodes(*running)
    compare_states(running, states, None if is_table_resumed else dead.name)
    if is_table_resumed:
        counts = {node.name: get_metric(node, "zroute_merged_entries_total") for node in running}
        failures.extend(f"{name} has fetched {count} rows" for name, count in counts.items() if count)
        for state, is_routed in [("running", True), ("stopped", False), ("running", True)]:
            row = next(row for row in observer.get_rows(f"node={observer.name}").values() if row["app"] != "api")
            observer.commit_changes([make_upsert(row["id"], row["app"], state, address=row["address"])])
            if not is_true_within(lambda expected=is_routed: (send_request(connection).status == 200) == expected, 5):
                failures.append(f"the earlier proxy does not follow the state {state}")
        fleet.wait_for_equal_digests(30)
        states = {node.name: list_state(node, None) for node in running}
    proxy.kill()

    wait_until(lambda: not (muting.data_directory / "muted.json").exists(), 10, "the mutes are imported")
    for node in running:
        node.kill()
        node.table_path.unlink()
    start_nodes(*running)
    compare_states(running, states, dead.name)
report_result(bool(failures), "; ".join(failures) or "the fleet has kept its state")
