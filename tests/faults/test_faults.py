"""Runs the fault scripts that cases.toml lists."""

import re
import subprocess
import sys
import tomllib
import warnings
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).resolve().parent
REPOSITORY = DIRECTORY.parent.parent
CASES = tomllib.loads((DIRECTORY / "cases.toml").read_text())
TIMEOUT_S = 400
MAX_SETUP_ATTEMPTS = 3


class PromiseViolation(AssertionError):
    """A script has shown its bug."""


MARKS = {
    "fixed": [],
    "fixed-exclusive": [pytest.mark.exclusive],
    # Many bugs depend on a race, so the script of an open one may hold.
    "open": [pytest.mark.xfail(raises=PromiseViolation, strict=False, reason="known issue")],
    # No timing can make these hold, so a pass means that the bug is fixed or that the script no longer shows it.
    "open-strict": [pytest.mark.xfail(raises=PromiseViolation, strict=True, reason="known issue")],
}


def run_script(command: str) -> subprocess.CompletedProcess[str]:
    script, *flags = command.split()
    return subprocess.run(
        [sys.executable, "-B", DIRECTORY / script, *flags],
        cwd=REPOSITORY,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        timeout=TIMEOUT_S,
    )


@pytest.mark.parametrize(
    "command",
    [
        pytest.param(command, id=f"{bug_id}:{command}", marks=MARKS[state])
        for bug_id, commands in CASES.items()
        for command, state in commands.items()
    ],
)
def test_promise_holds(command: str) -> None:
    """Only a run without a verdict is repeated, as when a kill has missed the step that it was to interrupt."""
    for _ in range(MAX_SETUP_ATTEMPTS):
        process = run_script(command)
        if process.returncode == 1 and "BUG: " in process.stdout:
            raise PromiseViolation(process.stdout)
        if process.returncode == 0 and "held: " in process.stdout:
            return
        warnings.warn(f"{command} exited with {process.returncode} and no verdict:\n{process.stdout[-1000:]}")
    pytest.fail(f"{command} gave no verdict in {MAX_SETUP_ATTEMPTS} attempts")


def test_every_open_bug_is_a_known_issue() -> None:
    section = (REPOSITORY / "README.md").read_text().split("## Known issues")[1].split("\n## ")[0]
    open_ids = {bug_id for bug_id, commands in CASES.items() if {"open", "open-strict"} & set(commands.values())}
    assert open_ids - set(re.findall(r"K\d+", section)) == set()
