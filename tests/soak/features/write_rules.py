"""The rules for writes, reverts, the removal limit and the history. Each yields (rule, holds, time, details)."""

import itertools
from collections.abc import Iterator

from entries import REMOVAL_PERCENT, REMOVAL_WINDOW_S, HistoryChange, HistoryRead, Rows, Write, parse_write_index
from timeline import RECOVERY_S, TABLE_LOSSES, Timeline

Verdict = tuple[str, bool, float, object]


def check_writes(timeline: Timeline) -> Iterator[Verdict]:
    for write in itertools.chain(*timeline.record.writes.values()):
        if timeline.was_target(write.owner, TABLE_LOSSES, write.start - RECOVERY_S, write.end + 3):
            continue
        if write.listed_rows is not None and write.may_take_effect():
            yield "a write or revert has exactly its effect", write.listed_rows == write.rows, write.end, write
        elif write.listed_rows is not None:
            yield "a refusal or dry run changes nothing", write.listed_rows == write.previous_rows, write.end, write


def is_target_ambiguous(timeline: Timeline, revert: Write, target_index: int) -> bool:
    """Return whether the actor's write is lost, or a start with its clock behind has reused the lost version."""
    target, *later_writes = timeline.record.writes[revert.owner][target_index : parse_write_index(revert.actor)]
    if revert.is_by_actor:
        return timeline.may_be_lost(later_writes[0], revert.end)
    return any(it.status == 200 and it.version < target.version for it in later_writes)


def check_reverts(timeline: Timeline) -> Iterator[Verdict]:
    for owner, writes in timeline.record.writes.items():
        for write in writes:
            if write.target_index is None or is_target_ambiguous(timeline, write, write.target_index):
                continue
            target = writes[write.target_index]
            if write.error_code in ("history_too_short", "invalid"):
                # since_seconds reaches 5 s further back.
                has_cause = timeline.was_target(owner, TABLE_LOSSES, target.start - 15, write.end)
                yield "a revert is refused only across a gap", has_cause, write.end, write
            elif write.status == 200:
                holds = all(write.rows.get(row_id) == after for row_id, after in write.reported_changes.items())
                if not timeline.may_have_conflicts(owner, write.start, write.end):
                    holds &= set(write.list_changed_ids()) <= set(write.reported_changes)
                yield "a revert plans the rows of its version", holds, write.end, write


def check_waits_after_disk_losses(timeline: Timeline) -> Iterator[Verdict]:
    for wait in timeline.record.waits:
        if wait.listed_rows is not None:
            holds = wait.status != 200 or all(
                wait.listed_rows.get(row_id) in timeline.list_contents(wait.owner, row_id, wait.write_index, wait.end)
                for row_id in timeline.record.writes[wait.owner][wait.write_index].list_changed_ids()
            )
            yield "a wait for a lost write is refused", holds, wait.end, wait


def count_routes(rows: Rows) -> int:
    return sum(content.state == "running" for content in rows.values())


def count_ended_routes(write: Write) -> int:
    routes = [
        {(row_id, content.app) for row_id, content in rows.items() if content.state == "running"}
        for rows in (write.previous_rows, write.rows)
    ]
    return len(routes[0] - routes[1])


def check_removal_limit(timeline: Timeline) -> Iterator[Verdict]:
    for owner, writes in timeline.record.writes.items():
        for index, write in enumerate(writes):
            # The writes that may be in the agent's window, whose buckets extend it a little.
            window_start = write.start - REMOVAL_WINDOW_S * 1.1
            earlier = [it for it in writes[max(0, index - 200) : index] if it.end > window_start]
            if write.kind == "dry_run" or timeline.was_affected(owner, window_start - 3, write.end):
                continue
            ended_count = count_ended_routes(write)
            if write.error_code == "route_removal":
                most_ended = ended_count + sum(count_ended_routes(it) for it in earlier if it.may_take_effect())
                least_allowed = max(1, count_routes(write.previous_rows) * REMOVAL_PERCENT // 100)
                holds = not write.is_forced and ended_count > 0 and most_ended > least_allowed
                yield "only a removal above the limit is refused", holds, write.end, write
            elif write.status == 200 and ended_count and not write.is_forced:
                counted = [it for it in earlier if it.start > write.end - REMOVAL_WINDOW_S and not it.is_forced]
                least_ended = ended_count + sum(
                    count_ended_routes(it) for it in counted if it.status == 200 and it.may_take_effect()
                )
                peak_count = max(count_routes(it.previous_rows) for it in [*earlier, write])
                holds = least_ended <= max(1, peak_count * REMOVAL_PERCENT // 100)
                yield "a removal above the limit is refused", holds, write.end, write


def is_true_change(timeline: Timeline, read: HistoryRead, change: HistoryChange) -> bool:
    if change.actor is None:
        return change.after in timeline.list_contents(read.owner, change.row_id, -1, read.end)
    write = timeline.record.writes[read.owner][parse_write_index(change.actor)]
    if timeline.may_have_conflicts(read.owner, write.start, write.end):
        # A row that becomes a conflict can keep the content or the version of the other history.
        return write.may_take_effect() and change.after in (write.rows.get(change.row_id), change.before)
    is_own_version = write.status != 200 or write.version - 64 < change.version <= write.version
    return write.may_take_effect() and write.rows.get(change.row_id) == change.after and is_own_version


def check_histories(timeline: Timeline) -> Iterator[Verdict]:
    for read in timeline.record.history_reads:
        context = read.observer, read.owner
        segment: list[HistoryChange] = []
        for change in read.lines:
            if change is None:
                segment = []
                continue
            yield "a history has only true changes", is_true_change(timeline, read, change), read.end, (context, change)
            if previous := next((it for it in reversed(segment) if it.row_id == change.row_id), None):
                is_continuous = previous.after == change.before
                yield "a history marks each gap", is_continuous, read.end, (context, previous, change)
            segment.append(change)
        if read.observer == read.owner and segment and segment[0].actor:
            first_index = parse_write_index(segment[0].actor) + 1
            recorded = {(change.actor, change.row_id) for change in segment}
            for write in timeline.list_writes(read.owner, first_index, read.start):
                is_acknowledged = write.status == 200 and write.end < read.start and write.kind == "transaction"
                if is_acknowledged and not timeline.may_be_lost(write, read.end):
                    holds = all((write.actor, row_id) in recorded for row_id in write.list_changed_ids())
                    yield "an owner's history has each acknowledged change", holds, read.end, (context, write)
