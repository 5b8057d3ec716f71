"""Two releases that cannot connect to each other report the same version, so ZrouteUpgradeIncomplete cannot fire.

Promise: docs/monitoring.md, docs/runbook.md, the alert and `verify --all` show a fleet that runs several releases;
CHANGELOG.md.
Trigger: one agent of the previous release (ZROUTE_OLD_BIN_DIR) and one of this one.
Expected: if their protocols differ, so does the `version` label of zroute_build_info, which the alert counts.
Got: both are 0.1.0.
--control runs this release twice.
"""

# case: fixed K63

import os
import re
from pathlib import Path

import harness
from harness import IS_CONTROL, Fleet, report_result

versions, protocols = [], []
for program in [harness.ZROUTE, harness.ZROUTE if IS_CONTROL else Path(os.environ["ZROUTE_OLD_BIN_DIR"]) / "zroute"]:
    harness.ZROUTE = program
    with Fleet(1) as fleet:
        metrics = fleet.nodes[0].send_request("GET", "/metrics")[1].decode()
        versions.append(re.search(r'^zroute_build_info.*[{,]version="([^"]*)"', metrics, re.MULTILINE)[1])
        protocols.append(fleet.nodes[0].get_json("/v1/status")["protocol_version"])
report_result(len(set(versions)) < len(set(protocols)), f"versions {versions} for protocols {protocols}")
