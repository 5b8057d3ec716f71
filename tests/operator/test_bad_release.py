"""The runbook's procedure for a bad release, with the shipped alert rule on the agents' real metrics."""

import json
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from conftest import REPOSITORY, TIMEOUT_SECONDS, Agent, StartAgent

NODES = [f"{region}-{index}" for region in ("nrt", "syd", "iad") for index in range(1, 5)]
ROWS_PER_SERVER = 2000
BAD_ACTOR = "orchestrator/v812"


def run_cli(agent: Agent, *arguments: str, input_text: str = "") -> str:
    command = ["zroute", *arguments, "--api-addr", agent.status["api_address"]]
    return subprocess.check_output(command, input=input_text, text=True)


def read_route_counts(agents: list[Agent]) -> list[int]:
    pattern = re.compile(r"^zroute_routable_rows (\d+)", re.MULTILINE)
    return [int(pattern.findall(agent.fetch_text("metrics"))[0]) for agent in agents]


def list_rows(agent: Agent) -> dict[tuple[str, str], Any]:
    rows = map(json.loads, agent.fetch_text("v1/instances").splitlines())
    return {(row["node"], row["id"]): row | {"version": None} for row in rows}


def check_alert(directory: Path, scrapes: list[list[int]], expected_states: list[bool]) -> None:
    """Evaluates the shipped rules on one scrape of all agents per minute."""
    series = [
        {"series": f'zroute_routable_rows{{job="zroute", instance="{node}"}}', "values": " ".join(map(str, counts))}
        for node, counts in zip(NODES, zip(*scrapes, strict=True), strict=True)
    ]
    expression = 'count(ALERTS{alertname="ZrouteRoutesLost", alertstate="firing"}) or vector(0)'
    checks = [
        {"expr": expression, "eval_time": f"{minute}m", "exp_samples": [{"labels": "{}", "value": int(is_firing)}]}
        for minute, is_firing in enumerate(expected_states)
    ]
    test = {"interval": "1m", "input_series": series, "promql_expr_test": checks}
    path = directory / "alerts.test.json"
    path.write_text(json.dumps({"rule_files": [str(REPOSITORY / "packaging/alerts.yml")], "tests": [test]}))
    subprocess.run(["promtool", "test", "rules", path], check=True)


def list_runbook_commands() -> list[list[str]]:
    section = (REPOSITORY / "docs/runbook.md").read_text().split("## Bad release")[1].split("\n## ")[0]
    return [command.replace("NAME", BAD_ACTOR).split() for command in re.findall(r"`zroute ([^`]+)`", section)]


def test_bad_release_is_found_and_reverted(tmp_path: Path, agent: Agent, start_agent: StartAgent) -> None:
    agents = [agent] + [start_agent(node, "--join", agent.status["gossip_address"]) for node in NODES[1:]]
    find_actor, preview_revert, revert = list_runbook_commands()
    pool = ThreadPoolExecutor(len(agents))

    def run_everywhere(targets: list[Agent], *arguments: str, input_text: str = "") -> list[str]:
        return list(pool.map(lambda target: run_cli(target, *arguments, input_text=input_text), targets))

    def release(targets: list[Agent], actor: str, rows: list[dict[str, Any]]) -> None:
        flags = ["--actor", actor, "--wait", "--wait-timeout", str(TIMEOUT_SECONDS)]
        run_everywhere(targets, "apply", "--replace", "-", *flags, input_text=json.dumps(rows))

    run_everywhere(agents, "status", "--wait", str(TIMEOUT_SECONDS))
    rows = [
        {"id": f"i{index}", "app": f"app-{index % 50}", "address": f"192.0.2.1:{index + 1}", "state": "running"}
        for index in range(ROWS_PER_SERVER)
    ]
    release(agents, "orchestrator/v811", rows)
    expected_rows, scrapes = list_rows(agent), [read_route_counts(agents)]

    # The release reaches all servers but the first. It deletes most rows, stops some, and adds one.
    bad_rows = [row | {"state": "stopped"} for row in rows[:100]] + [rows[0] | {"id": "wrong"}]
    release(agents[1:], BAD_ACTOR, bad_rows)
    scrapes.append(read_route_counts(agents))
    assert scrapes == [
        [count] * len(NODES) for count in (len(NODES) * ROWS_PER_SERVER, ROWS_PER_SERVER + len(NODES) - 1)
    ]
    assert BAD_ACTOR in run_cli(agent, *find_actor)

    # The revert relies only on each owner's disk.
    agents[1].process.kill()
    agents[1].process.wait()
    agents[1].status_path.unlink()
    agents[1] = start_agent(NODES[1], "--join", agent.status["gossip_address"])
    run_cli(agents[1], "status", "--wait", str(TIMEOUT_SECONDS))

    previews = run_everywhere(agents, *preview_revert)
    assert "Would revert 0 instances" in previews[0]
    assert all(f"Would revert {ROWS_PER_SERVER + 1} instances" in preview for preview in previews[1:])
    assert read_route_counts([agent]) == scrapes[1][:1]
    run_everywhere(agents, *revert)
    scrapes.append(read_route_counts(agents))
    assert all(list_rows(target) == expected_rows for target in agents)
    check_alert(tmp_path, scrapes, [False, True, False])
