"""The rules for lookups, watches, hosts and policies. Each yields (rule, holds, time, details)."""

import itertools
from collections import defaultdict
from collections.abc import Iterator

from entries import (
    ROW_IDS,
    STARTABLE_STATES,
    Content,
    HostRead,
    PolicyRead,
    Read,
    ShownRow,
    get_ports,
    get_release,
    get_weight,
    list_hosts,
)
from timeline import Timeline
from write_rules import Verdict

STATES_BY_KIND = {"routes": ("running",), "startable": STARTABLE_STATES}


def is_selected(read: Read, content: Content | None) -> bool:
    if content is None or read.app not in (None, content.app):
        return False
    return read.kind == "watch" or content.state in STATES_BY_KIND[read.kind]


def check_owner_rows(timeline: Timeline, read: Read, owner: str) -> Iterator[Verdict]:
    """Check the rows of `owner` in a fresh answer against the writes that a wait has confirmed."""
    first_index = timeline.find_confirmed_index(owner, read.observer, read.start)
    writes = timeline.list_writes(owner, first_index, read.end)
    if first_index < 0:
        return
    shown_rows = {row.row_id: row for row in read.rows if row.owner == owner}
    source = "a follower" if read.observer not in timeline.record.writes else "a lookup"
    source = "a resumed watch" if read.kind == "watch" else source
    may_have_conflicts = timeline.may_have_conflicts(owner, read.start, read.end)
    is_healthy = timeline.is_healthy_pair(owner, read.observer, read.start, read.end)
    for row_id in ROW_IDS:
        contents = {write.rows.get(row_id) for write in writes}
        details = read.observer, read.kind, owner, row_id, shown_rows.get(row_id), first_index
        if (row := shown_rows.get(row_id)) and (row.is_routed or not may_have_conflicts):
            yield f"{source} shows no row from before a wait", row.content in contents, read.end, details
        if is_healthy and all(is_selected(read, content) for content in contents):
            holds = row is not None and row.is_routed == (read.kind != "watch" or row.content.state == "running")
            yield f"{source} has every confirmed row", holds, read.end, details
    if read.app == f"{owner}-nap" and not read.rows:
        are_startable = ["nap" in it.rows and it.rows["nap"].state in STARTABLE_STATES for it in writes]
        holds = any(are_startable) if read.is_sleeping else not (is_healthy and all(are_startable))
        yield "an app sleeps if it has a startable row", holds, read.end, read


def check_reads(timeline: Timeline) -> Iterator[Verdict]:
    first_times: dict[tuple[str, str, Content], float] = {}
    for owner in timeline.record.writes:
        for write in timeline.list_writes(owner, 0, float("inf")):
            for row_id, content in write.rows.items():
                first_times.setdefault((owner, row_id, content), write.start)
    for read in timeline.record.reads:
        for row in read.rows:
            is_written = first_times.get((row.owner, row.row_id, row.content), float("inf")) < read.end
            yield "every field of a row was written", is_written, read.end, (read.observer, row)
            holds = is_selected(read, row.content)
            holds &= read.kind != "watch" or not row.is_routed or row.content.state == "running"
            yield "an answer has only its app and its states", holds, read.end, (read.observer, read.kind, row)
        if read.is_fresh:
            for owner in timeline.record.writes:
                yield from check_owner_rows(timeline, read, owner)


def check_versions(timeline: Timeline) -> Iterator[Verdict]:
    """P2 across lookups and resumed watches: compare each answer with those that ended before it began."""
    reads = timeline.record.reads
    events = [(read.end, True, index) for index, read in enumerate(reads)]
    events += [(min(read.start, read.end), False, index) for index, read in enumerate(reads)]
    highest_versions: dict[tuple[str, str, str], int] = defaultdict(int)
    for _, is_end, index in sorted(events):
        read = reads[index]
        for row in read.rows:
            key = read.observer, row.owner, row.row_id
            if is_end:
                highest_versions[key] = max(highest_versions[key], row.version)
            elif row.version >= highest_versions[key] or not timeline.may_have_conflicts(
                row.owner, read.start, read.end
            ):
                details = read.observer, read.kind, row, highest_versions[key]
                yield "no version goes backward", row.version >= highest_versions[key], read.end, details


def check_resumptions(timeline: Timeline) -> Iterator[Verdict]:
    for entry in timeline.record.resumptions:
        if not timeline.was_affected(entry.observer, entry.cursor_time - 3, entry.end):
            yield "a recent cursor gets no reset", not entry.was_reset, entry.end, entry


def resolve_host(read: HostRead, rows: dict[str, Content | None]) -> str:
    for pattern in (read.host, f"*.{read.owner}.example.com"):
        apps = {it.app for row_id, it in rows.items() if it and pattern in list_hosts(read.owner, row_id, it.serial)}
        if apps:
            return apps.pop() if len(apps) == 1 else "ambiguous"
    return "unknown"


def check_hosts(timeline: Timeline) -> Iterator[Verdict]:
    for read in timeline.record.host_reads:
        first_index = timeline.find_confirmed_index(read.owner, read.observer, read.start)
        if first_index < 0 or timeline.may_have_conflicts(read.owner, read.start, read.end):
            continue
        label = read.host.split(".")[0]
        row_ids = list({"row-2", *(["row-0", "row-1"] if label == "shared" else [label])})
        # A change can overtake one of another row, so the rows are combined freely.
        contents = [timeline.list_contents(read.owner, row_id, first_index, read.end) for row_id in row_ids]
        results = (resolve_host(read, dict(zip(row_ids, it, strict=True))) for it in itertools.product(*contents))
        yield "a host resolves by the confirmed rows", read.result in results, read.end, read


def is_admitted(parameters: dict[str, str], row: ShownRow) -> bool:
    values = {"metadata.release": get_release(row.content.serial), "region": row.region, "id": row.row_id}
    has_port = "port" not in parameters or parameters["port"] in get_ports(row.content.serial)
    return has_port and all(parameters.get(name, value) == value for name, value in values.items())


def list_orders(read: PolicyRead) -> list[list[tuple[str, str, int]]]:
    """Return the order of each group of routes: a region, or all regions with min_routes."""
    groups = defaultdict(list)
    for row in read.rows:
        group = "" if "min_routes" in read.parameters else row.region
        groups[group].append((row.owner, row.row_id, get_weight(row.content.serial)))
    return list(groups.values())


def check_policies(timeline: Timeline) -> Iterator[Verdict]:
    releases: dict[object, str] = {}
    preferences: set[object] = set()
    for read in timeline.record.policy_reads:
        # A route may have begun and ended between the two plain lookups.
        if not {(row.owner, row.version) for row in read.rows} <= {(row.owner, row.version) for row in read.plain_rows}:
            continue
        request, details = (read.app, *read.parameters.items()), (read.observer, read.parameters)
        expected = {row for row in read.plain_rows if is_admitted(read.parameters, row)}
        if "split" in read.parameters and read.rows:
            release = get_release(read.rows[0].content.serial)
            if len({get_release(row.content.serial) for row in expected}) == 2:
                yield (
                    "a key keeps its side of a split",
                    releases.setdefault(request, release) == release,
                    read.end,
                    details,
                )
            expected = {row for row in expected if get_release(row.content.serial) == release}
        yield "a filter selects exactly its routes", sorted(read.rows) == sorted(expected), read.end, details
        for order in list_orders(read):
            pairs = list(itertools.pairwise(order))
            holds = not any((request, second, first) in preferences for first, second in pairs)
            preferences.update((request, first, second) for first, second in pairs)
            yield "a key orders two instances alike everywhere", holds, read.end, details
