"""What a record proves about the writes of one episode: their order, their durability, and when all servers had them."""

import bisect
import itertools
import math
from collections import defaultdict
from dataclasses import dataclass

DEATH_BOUND_S = 15
RETURN_BOUND_S = 10
TOMBSTONE_COUNT = 64


@dataclass(eq=False)
class Write:
    """The effect of a request on one key. With no history, it is the key's state at the previous checkpoint."""

    content: dict | bool | None
    kind: str = "checkpoint"
    history: int | None = None
    boot: int | None = None
    start: float = -math.inf
    end: float = -math.inf
    is_acknowledged: bool = True
    is_durable: bool = True
    # When a wait has reported that every server shows the write.
    confirmation_time: float = -math.inf
    is_conflict: bool = False

    def is_running(self):
        return bool(self.content) and self.content["state"] == "running" and not self.is_conflict

    def get_serial(self):
        return self.content and self.content["serial"]


class Episode:
    def __init__(self, record, start, end, initial_writes):
        self.record, self.start, self.end = record, start, end
        self.histories = {history["id"]: history for history in record["histories"]}
        self.forked_names = {entry["name"] for entry in self.select_entries("histories") if start > -math.inf}
        self.forked_names |= {
            name for name, entries in group_entries(self.select_entries("histories"), "name").items() if entries[1:]
        }
        self.writes = defaultdict(lambda: [Write(None)], {key: [write] for key, write in initial_writes.items()})
        self.deletes = defaultdict(list)
        self.add_writes()
        self.anchor_times = {}
        self.unverified_periods = self.find_unverified_periods()

    def select_entries(self, section, field="time"):
        return [entry for entry in self.record[section] if self.start < entry[field] <= self.end]

    def add_writes(self):
        name_by_host = {request["host"]: request["name"] for request in self.record["writes"]}
        names = set(name_by_host.values())
        stable_names = names - {name_by_host.get(entry["host"]) for entry in self.select_entries("table_losses")}
        complete_waits, replicated_waits = defaultdict(list), defaultdict(list)
        for wait in self.select_entries("waits", "start"):
            missing_names = {*wait["pending"], *wait["unreachable"], *wait["muted"]}
            if wait["applied_count"] == len(names):
                complete_waits[wait["history"]].append(wait)
            holders = stable_names - missing_names - {self.histories[wait["history"]]["name"]}
            if wait["applied_count"] + len(missing_names) == len(names) and holders:
                replicated_waits[wait["history"]].append(wait["start"])
        lost_histories = {entry["history"] for entry in self.select_entries("disk_losses")}
        for request in self.select_entries("writes", "start"):
            if 400 <= request["status"] < 500:
                continue
            history, is_acknowledged = request["history"], request["status"] in (200, 204)
            waits = complete_waits[history]
            index = bisect.bisect(waits, request["end"], key=lambda wait: wait["start"])
            is_replicated = request["end"] < max(replicated_waits[history], default=0)
            fields = {key: request[key] for key in ("kind", "history", "boot", "start", "end")} | {
                "is_acknowledged": is_acknowledged,
                "is_durable": is_acknowledged and (history not in lost_histories or is_replicated),
                "confirmation_time": waits[index]["end"] if index < len(waits) else math.inf,
            }
            for key, content in request["changes"].items():
                self.writes[request["name"], key].append(Write(content, **fields))
            is_large = request["kind"] in ("replace", "bulk_delete")
            delete_count = TOMBSTONE_COUNT + 1 if is_large else list(request["changes"].values()).count(None)
            if delete_count:
                self.deletes[request["name"]].append((Write(None, **fields), delete_count))
        for purge in self.select_entries("purges"):
            fields = {"is_durable": purge["is_certain"], "is_acknowledged": purge["is_certain"]}
            times = {"start": purge["time"], "end": purge["time"], "confirmation_time": math.inf}
            for (name, _), writes in self.writes.items():
                if name == purge["name"]:
                    writes.append(Write(None, "purge", purge["history"], **fields, **times))
        for writes in self.writes.values():
            writes.sort(key=lambda write: write.start)

    def is_isolated(self, write):
        history = self.histories.get(write.history)
        return bool(history) and history["is_isolated"] and history["time"] > self.start

    def is_before(self, earlier, later):
        """Return whether the agent that took `later` certainly knew `earlier`."""
        if earlier is later or later.history is None or earlier.end > later.start:
            return False
        if earlier.history == later.history:
            return True
        return not self.is_isolated(later) and earlier.confirmation_time < self.histories[later.history]["time"]

    def is_concurrent(self, name, first, second):
        """Return whether a cut certainly kept the two writes' agents from knowing of the other's write."""
        cuts = [cut for cut in self.select_entries("cuts", "start")]
        return (
            None not in (first.history, second.history)
            and first.history != second.history
            and any(name in cut["names"] and cut["start"] + 1 < min(first.start, second.start) for cut in cuts)
            and max(first.end, second.end) < max(cut["end"] for cut in cuts) - 1
        )

    def may_be_in_doubt(self, name, write):
        """Return whether a concurrent history may have replaced all rows, or deleted over 64."""
        return name in self.forked_names and (
            self.is_isolated(write)
            or sum(
                count
                for delete, count in self.deletes[name]
                if delete.history != write.history and not self.is_before(delete, write)
                if not self.is_before(write, delete)
            )
            > TOMBSTONE_COUNT
        )

    def find_unverified_periods(self):
        """Return (name, start, end) of each disk loss after which a member was out of reach, until all could answer."""
        periods = []
        outages = sorted(self.record["outages"] + self.record["cuts"], key=lambda outage: outage["start"])
        for history in self.select_entries("histories"):
            name, start = history["name"], history["time"]
            own_ends = [it["end"] for it in outages if it.get("name") == name and it["start"] <= start <= it["end"]]
            answer_time, end = max(own_ends, default=-math.inf), None
            for outage in outages:
                if outage.get("name") != name and outage["start"] < answer_time and start < outage["end"]:
                    answer_time = end = max(answer_time, outage["end"] + RETURN_BOUND_S)
            if end:
                periods.append((name, start, end))
        return periods

    def may_be_unverified(self, name, write, start, end):
        """Return whether `write` precedes a disk loss whose owner may lack a member's answer between `start` and `end`."""
        return any(
            owner == name and write.start < loss_time < end and start < answer_time
            for owner, loss_time, answer_time in self.unverified_periods
        )

    def list_final_writes(self, key):
        """Return the writes of `key` that no durable write has certainly superseded."""
        writes = self.writes[key]
        last_writes = {write.history: write for write in writes if write.is_durable}.values()
        return [write for write in writes if not any(self.is_before(write, last) for last in last_writes)]

    def list_visible_writes(self, key, start, end):
        """Return the last write that every server had by `start`, and then the others that a read may show."""
        writes = self.writes[key]
        if key not in self.anchor_times:
            # Within the bound, a server either has a write or has unrouted its owner.
            delay_s = math.inf if key[0] in self.forked_names else DEATH_BOUND_S
            times = [
                min(write.confirmation_time, write.end + delay_s) if write.is_acknowledged else math.inf
                for write in writes
            ]
            self.anchor_times[key] = list(itertools.accumulate(reversed(times), min))[::-1]
        index = bisect.bisect(self.anchor_times[key], start) - 1
        anchor = writes[index]
        visible_writes = writes[index : bisect.bisect(writes, end, key=lambda write: write.start)]
        if key[0] in self.forked_names:
            visible_writes += [write for write in writes[:index] if not self.is_before(write, anchor)]
        return visible_writes

    def get_live_boot(self, name, time):
        return [entry for entry in self.record["boots"] if entry["name"] == name and entry["time"] <= time][-1]


def group_entries(entries, field):
    groups = defaultdict(list)
    for entry in entries:
        groups[entry[field]].append(entry)
    return groups
