"""The commands, metrics and links that the documentation and the alert rules name."""

import re
import signal
import subprocess
import time
import urllib.error
from pathlib import Path

import pytest

from conftest import REPOSITORY, TIMEOUT_SECONDS, Agent, StartAgent

ALERTS = (REPOSITORY / "packaging/alerts.yml").read_text()


def read_page(name: str) -> str:
    return (REPOSITORY / "docs" / name).read_text()


def list_anchors(page: str) -> set[str]:
    headings = re.findall(r"^#+ (.+)", page, re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def fetch_metrics(agent: Agent) -> str:
    """Causes a rejection first, since its metric has no series until then."""
    with pytest.raises(urllib.error.HTTPError):
        agent.fetch_text("v1/transactions", "POST", "invalid")
    return agent.fetch_text("metrics")


def test_example_fleet_fails_over(tmp_path: Path) -> None:
    output = subprocess.check_output(["zroute", "dev", "--once"], cwd=tmp_path, text=True)
    assert re.findall(r"checkout -> (\w+)", output) == ["Tokyo", "Sydney", "Frankfurt"]


def test_three_agents_start_with_the_documented_commands(tmp_path: Path) -> None:
    section = read_page("deployment.md").split("## Three agents on one machine")[1]
    script = "trap 'jobs -p | xargs --no-run-if-empty kill' EXIT\n" + section.split("```sh")[1].split("```")[0]
    output = subprocess.check_output(["bash", "-e", "-c", script], cwd=tmp_path, text=True)
    assert "tables agree on 3 of 3 live servers" in output
    assert re.search(r"web-1 .*syd-1", output)


def test_every_command_is_documented() -> None:
    commands = re.findall(r"^  ([a-z][a-z-]*) ", subprocess.check_output(["zroute", "--help"], text=True), re.MULTILINE)
    page = read_page("cli.md")
    assert [name for name in commands if not re.search(rf"`(zroute )?{name}\b", page)] == ["help"]


def test_metrics_pass_promtool(agent: Agent) -> None:
    subprocess.run(["promtool", "check", "metrics"], input=fetch_metrics(agent), text=True, check=True)


def test_named_metrics_exist(agent: Agent, start_agent: StartAgent) -> None:
    # The lag of a member has a series only while that member is alive and late.
    peer = start_agent("syd-1", f"--join={agent.status['gossip_address']}")
    peer.run_cli("status", "--wait", str(TIMEOUT_SECONDS))
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while "zroute_region_lag_seconds" not in fetch_metrics(agent):
        assert time.monotonic() < deadline, "the peer has no lag"
        time.sleep(0.1)
    peer.process.send_signal(signal.SIGSTOP)
    missing = set(re.findall(r"\bzroute_[a-z_]+", ALERTS + read_page("monitoring.md")))
    assert missing
    while missing and time.monotonic() < deadline:
        missing -= set(re.findall(r"^# TYPE (\w+)", fetch_metrics(agent), re.MULTILINE))
        time.sleep(0.1)
    assert missing == set()


def test_every_alert_is_documented_and_links_to_the_runbook() -> None:
    alerts, anchors = re.findall(r"alert: (\w+)", ALERTS), re.findall(r"runbook\.md#(\S+)", ALERTS)
    assert len(alerts) == len(anchors)
    assert set(anchors) <= list_anchors(read_page("runbook.md"))
    assert set(alerts) == set(re.findall(r"`(Zroute\w+)`", read_page("monitoring.md")))


def test_guarantees_name_existing_tests() -> None:
    sources = "".join(path.read_text() for path in REPOSITORY.glob("*/zroute*/**/*.rs"))
    named = set(re.findall(r"`(\w+)`", read_page("guarantees.md").split("## Tests")[1]))
    assert named and named - set(re.findall(r"\bfn (\w+)\(", sources)) == set()


def test_relative_links_resolve() -> None:
    broken = []
    for page in [*REPOSITORY.glob("*.md"), *REPOSITORY.glob("*/*.md"), *REPOSITORY.glob("*/zroute*/README.md")]:
        for name, anchor in re.findall(r"\]\((?!http)([^)#]*)#?([^)]*)\)", page.read_text()):
            target = page.parent / name if name else page
            if not target.exists() or (anchor and anchor not in list_anchors(target.read_text())):
                broken.append(f"{page.name}: {name}#{anchor}")
    assert broken == []
