"""After the runbook's rollback, nginx and Caddy fail every request, and a linked proxy routes to a stopped instance.

Promises: docs/runbook.md (Rollback), P6.
Trigger: the proxies of this release's examples run through the rollback to 0.1.0, or with --previous to 0.2.0 (which
the linked proxy survives), and get only the runbook's steps. Then an instance is replaced.
Expected: every proxy answers from the new instance. It needs nginx and caddy.
"""

import shlex
import subprocess
import time
from pathlib import Path

from connectors_support import (
    EXAMPLE_FILES,
    create_fleet,
    get_address,
    probe_proxy,
    start_backend,
    start_proxy,
    wait_for_dns_proxies,
    write_instances,
)
from harness import BIN_DIRECTORY, SOURCE_DIRECTORY, Node, report_result
from rollback_support import IS_PREVIOUS, OLD_PROGRAM, SECTION, find_command, roll_back_fleet

# The linked proxy listens on port 8080, which probe_proxy knows as that of HAProxy.
PROBE_NAMES = {"linked": "haproxy", "nginx": "nginx", "caddy": "caddy"}


def start_linked_proxy(directory: Path, node: Node) -> "subprocess.Popen[bytes]":
    command = [directory / "zroute-example-proxy", "--table-path", node.table_path]
    process = subprocess.Popen(command, stdout=subprocess.PIPE)
    assert process.stdout.readline().startswith(b"listening")
    return process


def convert_names(name: str) -> list[tuple[str, str]]:
    """Return the replacement that the runbook's sed command makes in the example of the proxy name."""
    text = (SOURCE_DIRECTORY / "examples" / name / EXAMPLE_FILES[name]).read_text()
    _, _, script, *paths = shlex.split(find_command("sed "))
    assert f"/etc/{name}/{EXAMPLE_FILES[name]}" in paths
    converted = subprocess.check_output(["sed", script], input=text, text=True)
    return list({(old, new) for old, new in zip(text.splitlines(), converted.splitlines()) if old != new})


with create_fleet(["nrt", "syd", "iad"]) as fleet:
    start_backend()
    write_instances(fleet.nodes[1], [0])
    wait_for_dns_proxies(fleet.nodes[1])
    linked_proxy = start_linked_proxy(BIN_DIRECTORY, fleet.nodes[0])
    for name in ["nginx", "caddy"]:
        start_proxy(fleet, name, convert_names(name))
    roll_back_fleet(fleet)
    if not IS_PREVIOUS and "start each rebuilt proxy" in SECTION:
        linked_proxy.kill()
        linked_proxy.wait()
        start_linked_proxy(OLD_PROGRAM.parent, fleet.nodes[0])
    write_instances(fleet.nodes[2], [1])
    write_instances(fleet.nodes[1], [0], "stopped")
    fleet.wait_for_all(lambda node: node.get_route_ids("checkout") == ["i1"], 20, "every agent shows the stop")
    time.sleep(3)
    responses = {name: probe_proxy(probe_name)[2:] for name, probe_name in PROBE_NAMES.items()}
report_result(
    any(response != (200, get_address(1)) for response in responses.values()),
    f"3 s after {get_address(0)} was replaced by {get_address(1)}: {responses}",
)
