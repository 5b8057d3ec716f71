"""For each rule, its check and a function that makes a record show the answers of a system with that bug."""

import itertools
from collections.abc import Callable, Iterator

import read_rules
import write_rules
from entries import ROW_IDS, Read, Record, ShownRow, Write
from timeline import Timeline


def list_writes(record: Record, kind: str | None = None) -> list[Write]:
    return [write for write in itertools.chain(*record.writes.values()) if kind in (None, write.kind)]


def list_reads(record: Record, source: str) -> list[Read]:
    """`source` is "watch", "follower" or "agent"."""

    def get_source(read: Read) -> str:
        return "watch" if read.kind == "watch" else "agent" if read.observer in record.writes else "follower"

    return [read for read in record.reads if get_source(read) == source]


def ignore_reverts(record: Record) -> None:
    for write in list_writes(record, "revert"):
        write.listed_rows = write.previous_rows


def apply_dry_runs(record: Record) -> None:
    for write in list_writes(record, "dry_run"):
        write.listed_rows = write.rows


def refuse_dry_runs(record: Record) -> None:
    for write in list_writes(record, "dry_run"):
        write.status, write.error_code = 409, "history_too_short"


def omit_reverted_row(record: Record) -> None:
    for write in list_writes(record):
        write.reported_changes.pop(ROW_IDS[0], None)


def confirm_lost_writes(record: Record) -> None:
    for wait in record.waits:
        if wait.listed_rows is not None:
            wait.status, wait.listed_rows = 200, record.writes[wait.owner][wait.write_index].previous_rows


def ignore_force(record: Record) -> None:
    for write in list_writes(record):
        write.is_forced |= write.error_code == "route_removal"


def ignore_removal_limit(record: Record) -> None:
    for write in list_writes(record, "stop"):
        write.is_forced = False


def misattribute_changes(record: Record) -> None:
    for read in record.history_reads:
        read.lines = [line and line._replace(actor="write-0") for line in read.lines]


def omit_changes(record: Record) -> None:
    for read in record.history_reads:
        read.lines = [line for index, line in enumerate(read.lines) if index != 30 or line is None]


def repeat_first_rows(source: str) -> Callable[[Record], None]:
    def plant_violation(record: Record) -> None:
        first_rows: dict[object, ShownRow] = {}
        for read in list_reads(record, source):
            read.rows = [first_rows.setdefault((read.kind, read.app, row[:2]), row) for row in read.rows]

    return plant_violation


def omit_first_row(source: str) -> Callable[[Record], None]:
    def plant_violation(record: Record) -> None:
        for read in list_reads(record, source):
            read.rows = read.rows[1:]

    return plant_violation


def decrease_versions(record: Record) -> None:
    for read in record.reads[::50]:
        read.rows = [row._replace(version=row.version - 1) for row in read.rows]


def omit_sleeping_mark(record: Record) -> None:
    for read in record.reads:
        read.is_sleeping = False


def corrupt_field(record: Record) -> None:
    read = next(read for read in record.reads if read.rows)
    read.rows[0] = read.rows[0]._replace(content=read.rows[0].content._replace(serial=-read.rows[0].content.serial))


def route_suspended_rows(record: Record) -> None:
    next(read for read in record.reads if read.kind == "startable" and read.rows).kind = "routes"


def reset_watches(record: Record) -> None:
    for resumption in record.resumptions:
        resumption.was_reset = True


def resolve_ambiguous_hosts(record: Record) -> None:
    for read in record.host_reads:
        read.result = read.result.replace("ambiguous", "shop")


def ignore_policy(parameter: str) -> Callable[[Record], None]:
    def plant_violation(record: Record) -> None:
        for read in record.policy_reads:
            if parameter in read.parameters:
                read.rows = read.plain_rows

    return plant_violation


def reverse_follower_orders(record: Record) -> None:
    for read in record.policy_reads:
        if read.observer not in record.writes:
            read.rows.reverse()


PLANTERS: dict[str, tuple[Callable[[Timeline], Iterator[write_rules.Verdict]], Callable[[Record], None]]] = {
    "a write or revert has exactly its effect": (write_rules.check_writes, ignore_reverts),
    "a refusal or dry run changes nothing": (write_rules.check_writes, apply_dry_runs),
    "a revert is refused only across a gap": (write_rules.check_reverts, refuse_dry_runs),
    "a revert plans the rows of its version": (write_rules.check_reverts, omit_reverted_row),
    "a wait for a lost write is refused": (write_rules.check_waits_after_disk_losses, confirm_lost_writes),
    "only a removal above the limit is refused": (write_rules.check_removal_limit, ignore_force),
    "a removal above the limit is refused": (write_rules.check_removal_limit, ignore_removal_limit),
    "a history has only true changes": (write_rules.check_histories, misattribute_changes),
    "a history marks each gap": (write_rules.check_histories, omit_changes),
    "an owner's history has each acknowledged change": (write_rules.check_histories, omit_changes),
    "a lookup shows no row from before a wait": (read_rules.check_reads, repeat_first_rows("agent")),
    "a follower shows no row from before a wait": (read_rules.check_reads, repeat_first_rows("follower")),
    "a resumed watch shows no row from before a wait": (read_rules.check_reads, repeat_first_rows("watch")),
    "a lookup has every confirmed row": (read_rules.check_reads, omit_first_row("agent")),
    "a follower has every confirmed row": (read_rules.check_reads, omit_first_row("follower")),
    "a resumed watch has every confirmed row": (read_rules.check_reads, omit_first_row("watch")),
    "an app sleeps if it has a startable row": (read_rules.check_reads, omit_sleeping_mark),
    "every field of a row was written": (read_rules.check_reads, corrupt_field),
    "an answer has only its app and its states": (read_rules.check_reads, route_suspended_rows),
    "no version goes backward": (read_rules.check_versions, decrease_versions),
    "a recent cursor gets no reset": (read_rules.check_resumptions, reset_watches),
    "a host resolves by the confirmed rows": (read_rules.check_hosts, resolve_ambiguous_hosts),
    "a key keeps its side of a split": (read_rules.check_policies, ignore_policy("split")),
    "a filter selects exactly its routes": (read_rules.check_policies, ignore_policy("port")),
    "a key orders two instances alike everywhere": (read_rules.check_policies, reverse_follower_orders),
}
