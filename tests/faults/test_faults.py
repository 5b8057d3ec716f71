"""Runs the cases that the fault scripts declare."""

import ast
import importlib.util
import os
import re
import subprocess
import sys
import warnings

import pytest
from cases import DIRECTORY, Case, load_cases

REPOSITORY = DIRECTORY.parent.parent
CASES = load_cases()
TIMEOUT_S, SOAK_TIMEOUT_S = 400, 1800
MAX_SETUP_ATTEMPTS = 3


class PromiseViolation(AssertionError):
    """A script has shown its bug."""


MARKS = {
    "fixed": [],
    # Many bugs depend on a race, so the script of an open one may hold.
    "open": [pytest.mark.xfail(raises=PromiseViolation, strict=False, reason="known issue")],
    # No timing can make these hold, so a pass means that the bug is fixed or that the script no longer shows it.
    "open-strict": [pytest.mark.xfail(raises=PromiseViolation, strict=True, reason="known issue")],
    None: [],
    "timed": [pytest.mark.timed],
    "exclusive": [pytest.mark.exclusive],
    "soak": [pytest.mark.soak],
}


def get_child_cpu_seconds() -> float:
    return os.times().children_user + os.times().children_system


def run_script(case: Case) -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        [sys.executable, "-B", case.script, *case.arguments],
        cwd=REPOSITORY,
        env={**os.environ, "PYTHONPATH": str(DIRECTORY / "support")},
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        timeout=SOAK_TIMEOUT_S if case.cores == "soak" else TIMEOUT_S,
    )


@pytest.mark.parametrize(
    "case", [pytest.param(case, id=case.format_id(), marks=MARKS[case.state] + MARKS[case.cores]) for case in CASES]
)
def test_promise_holds(case: Case, record_property) -> None:
    """Only a run without a verdict is repeated, as when a kill has missed the step that it was to interrupt."""
    for _ in range(MAX_SETUP_ATTEMPTS):
        start_cpu_s = get_child_cpu_seconds()
        process = run_script(case)
        record_property("cpu_seconds", round(get_child_cpu_seconds() - start_cpu_s, 1))
        record_property("last_line", process.stdout.rstrip().rpartition("\n")[2])
        if process.returncode == 1 and "BUG: " in process.stdout:
            raise PromiseViolation(process.stdout)
        if process.returncode == 0 and "held: " in process.stdout:
            return
        warnings.warn(f"{case.format_id()} exited with {process.returncode} and no verdict:\n{process.stdout[-1000:]}")
    pytest.fail(f"{case.format_id()} gave no verdict in {MAX_SETUP_ATTEMPTS} attempts")


def test_every_open_bug_is_a_known_issue() -> None:
    known_ids = set(re.findall(r"\b[KU]\d+", (REPOSITORY / "README.md").read_text()))
    assert [case.format_id() for case in CASES if case.state != "fixed" and case.bug_id not in known_ids] == []


def test_every_import_of_a_script_resolves() -> None:
    """CI runs no script of tests/soak, so a change of support/ would break them unnoticed."""
    support_sources = {path.stem: path.read_text() for path in DIRECTORY.glob("support/*.py")}
    unresolved = []
    for script in [*DIRECTORY.glob("*/*.py"), *REPOSITORY.glob("tests/soak/*.py")]:
        for statement in ast.walk(ast.parse(script.read_text())):
            if not isinstance(statement, ast.ImportFrom):
                continue
            if source := support_sources.get(statement.module):
                missing = [alias.name for alias in statement.names if not re.search(rf"\b{alias.name}\b", source)]
                unresolved += [f"{script.name}: {statement.module}.{name}" for name in missing]
            elif not importlib.util.find_spec(statement.module.split(".")[0]):
                unresolved.append(f"{script.name}: {statement.module}")
    assert unresolved == []
