"""Parses the `# case:` comments with which each fault script declares its cases. README.md has the syntax."""

import re
from dataclasses import dataclass
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
CASE_PATTERN = re.compile(
    r"# case: (?P<state>fixed|open|open-strict)(?: (?P<cores>timed|exclusive|soak))?(?: (?P<bug_id>[KU]\d+))?"
    r"(?: -- (?P<arguments>.+))?"
)


@dataclass(frozen=True)
class Case:
    """One run of a script. `cores` is None if the run may share its cores with other runs."""

    script: Path
    arguments: tuple[str, ...]
    state: str
    cores: str | None
    bug_id: str | None

    def format_id(self) -> str:
        command = " ".join([f"{self.script.parent.name}/{self.script.name}", *self.arguments])
        return f"{self.bug_id}:{command}" if self.bug_id else command


def parse_cases(script: Path) -> list[Case]:
    cases = []
    for line in re.findall(r"^# case\b.*", script.read_text(), re.MULTILINE):
        match = CASE_PATTERN.fullmatch(line)
        if not match:
            raise ValueError(f"{script}: {line!r} is not `# case: STATE [timed|exclusive|soak] [ID] [-- ARGUMENTS]`")
        arguments = tuple((match["arguments"] or "").split())
        cases.append(Case(script, arguments, match["state"], match["cores"], match["bug_id"]))
    if not cases:
        raise ValueError(f"{script} has no `# case:` line. Shared modules belong in support/")
    return cases


def load_cases() -> list[Case]:
    scripts = sorted(script for script in DIRECTORY.glob("*/*.py") if script.parent.name != "support")
    scripts += sorted(script for script in DIRECTORY.parent.glob("soak/*.py") if "\n# case:" in script.read_text())
    return [case for script in scripts for case in parse_cases(script)]
