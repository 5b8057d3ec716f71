"""The entries of a record. Times are seconds of CLOCK_MONOTONIC."""

from dataclasses import dataclass, field
from typing import NamedTuple

REMOVAL_PERCENT, REMOVAL_WINDOW_S = 50, 1
ROW_IDS = [*(f"row-{index}" for index in range(14)), "nap"]
STARTABLE_STATES = ("starting", "suspended")


class Content(NamedTuple):
    """A row. Its serial determines all other fields, and is negative if an answer had different ones."""

    serial: int
    app: str
    state: str


Rows = dict[str, Content]


class ShownRow(NamedTuple):
    owner: str
    row_id: str
    content: Content
    version: int
    region: str
    is_routed: bool


@dataclass
class Write:
    """`rows` are all of the owner's rows if the write takes effect, and `listed_rows` those after its reply."""

    owner: str
    actor: str
    kind: str
    previous_rows: Rows
    rows: Rows
    is_forced: bool
    start: float
    end: float = float("inf")
    status: int = 0
    error_code: str = ""
    version: int = 0
    listed_rows: Rows | None = None
    # For a revert: the index of the write whose rows it restores, and the changes in its reply.
    target_index: int | None = None
    is_by_actor: bool = False
    reported_changes: dict[str, Content | None] = field(default_factory=dict)

    def may_take_effect(self) -> bool:
        return self.kind != "dry_run" and not 400 <= self.status < 500

    def list_changed_ids(self) -> list[str]:
        return [row_id for row_id in ROW_IDS if self.previous_rows.get(row_id) != self.rows.get(row_id)]


@dataclass
class Wait:
    """A reply of /v1/propagation. `listed_rows` is set for the first wait after the loss of a disk."""

    owner: str
    write_index: int
    end: float
    status: int
    missing_names: list[str]
    listed_rows: Rows | None = None


@dataclass
class Read:
    """An answer of the kind "routes", "startable" or "watch". The last may cover all apps."""

    observer: str
    kind: str
    app: str | None
    start: float
    end: float
    is_fresh: bool
    rows: list[ShownRow]
    is_sleeping: bool = False


@dataclass
class PolicyRead:
    """A lookup with `parameters`, between two equal and fresh plain lookups that returned `plain_rows`."""

    observer: str
    app: str
    parameters: dict[str, str]
    end: float
    plain_rows: list[ShownRow]
    rows: list[ShownRow]


@dataclass
class HostRead:
    """A fresh answer of /v1/hosts. `result` is an app, "unknown" or "ambiguous"."""

    observer: str
    owner: str
    host: str
    start: float
    end: float
    result: str


class HistoryChange(NamedTuple):
    row_id: str
    actor: str | None
    version: int
    before: Content | None
    after: Content | None


@dataclass
class HistoryRead:
    """`lines` has None for a gap."""

    observer: str
    owner: str
    start: float
    end: float
    lines: list[HistoryChange | None]


@dataclass
class Resumption:
    observer: str
    cursor_time: float
    end: float
    was_reset: bool


@dataclass
class Fault:
    """`names` are the affected agents or followers. The first is the target, and the others are only cut off."""

    kind: str
    names: list[str]
    start: float
    end: float = float("inf")


@dataclass
class Record:
    writes: dict[str, list[Write]] = field(default_factory=dict)
    waits: list[Wait] = field(default_factory=list)
    reads: list[Read] = field(default_factory=list)
    policy_reads: list[PolicyRead] = field(default_factory=list)
    host_reads: list[HostRead] = field(default_factory=list)
    history_reads: list[HistoryRead] = field(default_factory=list)
    resumptions: list[Resumption] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    errors: list[str] = field(default_factory=list)


def parse_write_index(actor: str) -> int:
    return int(actor.removeprefix("write-"))


def get_release(serial: int) -> str:
    return f"v{1 + serial % 2}"


def get_weight(serial: int) -> int:
    return 1 + serial % 5


def get_ports(serial: int) -> dict[str, int]:
    return {"grpc": 1024 + serial % 60000} if serial % 3 else {}


def list_hosts(owner: str, row_id: str, serial: int) -> list[str]:
    """Most contents list their row's own host. Two rows share a host, and a third has the owner's wildcard."""
    hosts = [f"{row_id}.{owner}.example.com"] if serial % 4 else []
    if row_id in ("row-0", "row-1"):
        hosts.append(f"shared.{owner}.example.com")
    if row_id == "row-2":
        hosts.append(f"*.{owner}.example.com")
    return hosts
