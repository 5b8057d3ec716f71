"""After the runbook's rollback to 0.1.0, no agent starts if the fleet has a read token.

Promise: docs/runbook.md (Rollback).
Trigger: the config file has `api-read-token-file`, which 0.1.0 lacks. All servers follow steps 1 and 3.
Expected: the earlier release's `config check` passes, and all agents are ready.
--control sets only `api-token-file`.
"""

import shlex
import signal
import subprocess

from harness import Fleet, Node, report_result
from operator_helpers import IS_CONTROL, becomes_true
from rollback_support import FIRST_PROGRAM, SECTION, run_server_commands
from storage_support import read_log_tail

fleet = Fleet(3)
config_path = fleet.directory / "zroute.toml"
settings = ["api-token-file"] if IS_CONTROL else ["api-token-file", "api-read-token-file"]
config_path.write_text("".join(f'{setting} = "{setting}"\n' for setting in settings))
for setting in settings:
    (fleet.directory / setting).write_text(f"{setting}-0123456789")


def is_ready(node: Node) -> bool:
    return node.run_cli("status", "--api-token-file", fleet.directory / "api-token-file").returncode == 0


def edit_and_check_config() -> None:
    """Run the runbook's commands that name the config file."""
    paths = {"/etc/zroute/zroute.toml": config_path, "earlier/usr/bin/zroute": FIRST_PROGRAM}
    required = {"NODE": "n0", "REGION": "nrt", "DATA_DIR": fleet.nodes[0].data_directory, "KEY_FILE": fleet.key_file}
    required |= {"GOSSIP_ADDR": "127.1.0.1:7401", "JOIN": "127.1.0.2:7401"}
    for line in SECTION.splitlines():
        if line.endswith(" /etc/zroute/zroute.toml"):
            command = ["env", *(f"ZROUTE_{name}={value}" for name, value in required.items())]
            command += [paths.get(word, word) for word in shlex.split(line)]
            result = subprocess.run(command, capture_output=True, text=True)
            if result.returncode != 0:
                report_result(True, f"{line.strip()} failed: {result.stderr}")


with fleet:
    for node in fleet.nodes:
        node.kill(signal.SIGTERM)
        node.extra_arguments += ["--config", config_path]
        node.start()
    fleet.wait_for_all(is_ready, 30)
    edit_and_check_config()
    run_server_commands(fleet.nodes)
    is_fleet_ready = becomes_true(lambda: all(map(is_ready, fleet.nodes)), 15)
    last_line = read_log_tail(fleet.nodes[0], 1)
report_result(not is_fleet_ready, f"ready: {is_fleet_ready}; log: {last_line}")
