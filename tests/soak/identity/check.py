"""Checks a record of record.py against the promises that README.md in this directory lists.

Usage: check.py OUTPUT_DIRECTORY. It exits with 1 if it finds a violation.
"""

import itertools
import json
import math
import sys
from collections import Counter, defaultdict
from pathlib import Path

from model import DEATH_BOUND_S, RETURN_BOUND_S, Episode, Write

LEASE_TTL_S = 4
# A shorter pause or restart must change no route. The documents promise 4 s.
TOLERATED_OUTAGE_S = 3
# These can remove a member, or give its name to another host.
MEMBERSHIP_FAULTS = ("remove_and_return", "remove_and_replace", "leave_and_return", "replace_across_cut", "start_clone")
HEALTH_IDS = ("lease", "check-stable", "check-toggled")


def may_show_state(row_id, content, is_running):
    """Return whether `content` can be shown with this state. Only the serial of a delta row has several states."""
    return not row_id.startswith("delta-") or (bool(content) and content["state"] == "running") == is_running


class Checker:
    def __init__(self, record):
        self.record = defaultdict(list, record)
        self.violations, self.check_counts = defaultdict(list), Counter()
        self.name_by_host = {request["host"]: request["name"] for request in self.record["writes"]}
        self.requests_by_serial, self.key_by_serial, self.ids_by_app = defaultdict(list), {}, defaultdict(set)
        for request in self.record["writes"]:
            for row_id, content in request["changes"].items():
                if isinstance(content, dict):
                    self.requests_by_serial[content["serial"]].append(request)
                    self.key_by_serial[content["serial"]] = request["name"], row_id
                    self.ids_by_app[content["app"]].add(row_id)

    def verify_rule(self, rule, holds, time, *details):
        self.check_counts[rule] += 1
        if not holds:
            self.violations[rule].append((time, *details))

    def check_record(self):
        for error in self.record["errors"]:
            self.verify_rule("run completes", False, error["time"], error["text"])
        self.check_monotonicity()
        start, initial_writes = -math.inf, {}
        for checkpoint in self.record["checkpoints"]:
            episode = Episode(self.record, start, checkpoint["time"], initial_writes)
            for read in episode.select_entries("reads", "end"):
                self.check_read(episode, read)
            self.check_unverified_rows(episode)
            self.check_settings(Episode(self.record, start, checkpoint["settings_time"], initial_writes), checkpoint)
            self.check_views(checkpoint)
            start, initial_writes = checkpoint["time"], self.check_final_rows(episode, checkpoint)
        return self.violations

    def list_observations(self):
        """Return (start, end, host, interface, key, serial, version, is_stopped, is_routed) of every shown row."""
        observations = []
        listings = [
            (entry["start"], entry["end"], entry, "listing", entry["rows"]) for entry in self.record["listings"]
        ]
        lines = [(entry["time"], entry["time"], entry, "watch", [entry["row"]]) for entry in self.record["watch_rows"]]
        for start, end, entry, interface, rows in listings + lines:
            for name, row_id, serial, version, state, is_routed in rows:
                row = (name, row_id), serial, version, state != "running", is_routed
                observations.append((start, end, entry["host"], interface, *row))
        for read in self.record["reads"]:
            for serial, version in read["routes"]:
                row = self.key_by_serial.get(serial), serial, version, False, True
                observations.append((read["start"], read["end"], read["host"], read["interface"], *row))
        return observations

    def may_have_lost_change(self, host, name, start, end):
        """Return whether the observer has lost its table and the owner its disk, so that no copy may be left.

        A watch's line can be recorded up to 2 s after its agent has ended.
        """
        return any(
            entry["host"] == host and start - 2 < entry["time"] < end for entry in self.record["table_losses"]
        ) and any(entry["name"] == name and start - 30 < entry["time"] < end for entry in self.record["histories"])

    def has_restart(self, key, history, start, end):
        return any(
            request["history"] == history
            and start < request["start"] < end
            and (request["changes"].get(key[1]) or {}).get("state") == "running"
            for request in self.record["writes"]
        )

    def check_monotonicity(self):
        events = [
            (time, is_end, observation)
            for observation in self.list_observations()
            for is_end, time in enumerate(observation[:2])
        ]
        versions, stops = {}, {}
        for time, is_end, observation in sorted(events, key=lambda event: event[:2]):
            _, end, host, interface, key, serial, version, is_stopped, is_routed = observation
            requests = [request for request in self.requests_by_serial[serial] if request["start"] < end]
            requests = [it for it in requests if may_show_state(key[1], it["changes"].get(key[1]), not is_stopped)]
            if not is_end:
                is_written = any(not 400 <= request["status"] < 500 for request in requests)
                self.verify_rule("shown rows were written", is_written, time, observation)
            if not requests:
                continue
            # A watch's lines can be older than a lookup, but not the reverse.
            stream = host, key, interface == "watch"
            if is_end:
                for target in (stream, (host, key, False)):
                    if version and version >= versions.get(target, (0,))[0]:
                        versions[target] = version, time
                    if is_stopped:
                        stop = requests[0]["start"], time, requests[0]["history"]
                        stops[target] = max(stops.get(target, stop), stop)
                continue
            if version and stream in versions:
                shown_version, shown_time = versions[stream]
                holds = version >= shown_version or self.may_have_lost_change(host, key[0], shown_time, time)
                self.verify_rule("P2 versions", holds, time, observation, versions[stream])
            if is_routed and stream in stops:
                stop_time, shown_time, history = stops[stream]
                holds = (
                    requests[-1]["end"] > stop_time
                    or self.may_have_lost_change(host, key[0], shown_time, time)
                    # The stop's own history has ended it, which leaves a concurrent row without a conflict.
                    or (requests[-1]["history"] != history and self.has_restart(key, history, stop_time, end))
                )
                self.verify_rule("P6 shown stops", holds, time, observation, stops[stream])

    def is_cut_off(self, read, delay_s, grace_s):
        return any(
            (read["host"] in cut["hosts"]) != (read["name"] in cut["names"])
            and cut["start"] + delay_s < read["end"] < cut["end"] + grace_s
            for cut in self.record["cuts"]
        )

    def may_hide_owner(self, episode, read):
        name, start, end = read["name"], read["start"], read["end"]
        setting_keys = [(name, "drain"), (self.name_by_host.get(read["host"]), f"mute:{name}")]
        return (
            self.is_cut_off(read, 0, RETURN_BOUND_S)
            or any(write.content for key in setting_keys for write in episode.list_visible_writes(key, start, end))
            or any(
                outage["name"] == name
                and outage["end"] - outage["start"] > TOLERATED_OUTAGE_S
                and outage["start"] < end < outage["end"] + RETURN_BOUND_S
                for outage in self.record["outages"]
            )
        )

    def check_read(self, episode, read):
        name, start, end = read["name"], read["start"], read["end"]
        # A wait counts one confirmation for each name, so it says nothing of the other host.
        if any(
            read["host"] in entry["hosts"] and entry["start"] < end < entry["end"] + RETURN_BOUND_S
            for entry in self.record["namesakes"]
        ):
            return
        routes = {self.key_by_serial[serial][1]: serial for serial, _ in read["routes"] if serial in self.key_by_serial}
        boot, is_forked = episode.get_live_boot(name, end), name in episode.forked_names
        is_owner_routed = read["is_fresh"] and not self.may_hide_owner(episode, read)
        for row_id in self.ids_by_app[read["app"]]:
            writes = episode.list_visible_writes((name, row_id), start, end)
            is_confirmed = writes[0].confirmation_time < start
            if row_id in routes:
                sources = [write for write in writes if write.is_running() and write.get_serial() == routes[row_id]]
                if read["is_fresh"] or is_confirmed:
                    self.verify_rule("routes follow confirmed writes", sources, start, read, row_id, writes[0])
                if sources and read["is_fresh"] and start > boot["time"] + DEATH_BOUND_S and not is_forked:
                    is_current = any(write.boot == boot["boot"] for write in sources)
                    self.verify_rule("reboots end routes", is_current, start, read, row_id)
            if is_owner_routed and self.must_be_routed(episode, read, row_id, writes, boot["boot"]):
                self.verify_rule("healthy rows stay routed", row_id in routes, start, read, row_id, writes[0])
        if read["is_fresh"] and not is_forked:
            if self.is_cut_off(read, DEATH_BOUND_S, -1):
                self.verify_rule("P7 unreachable owners", not routes, start, read)
            if all(write.content for write in episode.list_visible_writes((name, "drain"), start, end)):
                self.verify_rule("drains end routes", not routes, start, read)
        if read["app"].endswith("-swap") and not is_forked:
            writes = episode.list_visible_writes((name, "swap-0"), start, end)
            needs_route = is_owner_routed and all(write.boot == boot["boot"] for write in writes[1:] or writes)
            needs_route &= writes[0].kind == "transaction" and writes[0].boot == boot["boot"]
            # A leave deletes both rows.
            needs_route &= all(write.content for write in writes)
            self.verify_rule("transactions are atomic", needs_route <= len(routes) <= 1, start, read)

    def must_be_routed(self, episode, read, row_id, writes, boot):
        anchor = writes[0]
        if row_id == "lease" and read["end"] > anchor.start + LEASE_TTL_S - 0.5:
            return False
        if row_id.startswith("check"):
            # New content is unhealthy until its first check has passed.
            first_request = anchor.content and self.requests_by_serial[anchor.get_serial()][0]
            is_unchanged = all(write.content == anchor.content for write in writes)
            if row_id == "check-toggled" or not is_unchanged or not first_request or anchor.end > read["start"] - 5:
                return False
        return all(
            write.is_running()
            and (write.content["app"], write.boot) == (read["app"], boot)
            and (write.history == anchor.history or episode.is_before(anchor, write))
            and not episode.may_be_in_doubt(read["name"], write)
            and not episode.may_be_unverified(read["name"], write, read["start"], read["end"])
            for write in writes
        ) and (len({write.history for write in writes[1:]}) <= 1)

    def check_unverified_rows(self, episode):
        """Check that no row from before a disk loss is routed during a cut that has kept a member from answering."""
        if any(fault["kind"] in MEMBERSHIP_FAULTS for fault in episode.select_entries("faults")):
            return
        for history, cut in itertools.product(episode.select_entries("histories"), self.record["cuts"]):
            if not cut["start"] < history["time"] < cut["end"]:
                continue
            known_times = self.find_history_arrivals(episode, history)
            for read in episode.select_entries("reads", "end"):
                if (
                    read["name"] != history["name"]
                    or not known_times[self.name_by_host.get(read["host"])]
                    < read["start"]
                    < read["end"]
                    < cut["end"] - 1
                    # The library can still have the deleted table.
                    or (read["interface"] == "library" and not read["is_fresh"])
                ):
                    continue
                holds = all(
                    any(history["time"] < request["end"] and request["start"] < read["end"] for request in requests)
                    for requests in (self.requests_by_serial[serial] for serial, _ in read["routes"])
                )
                self.verify_rule("unverified rows are not routed", holds, read["start"], read, history)

    def find_history_arrivals(self, episode, history):
        """Return by name when each server had certainly applied a write of `history`."""
        times = defaultdict(lambda: math.inf)
        requests = [request for request in episode.select_entries("writes", "start") if request["status"] == 200]
        first_end = min(
            (request["end"] for request in requests if request["history"] == history["id"]), default=math.inf
        )
        times[history["name"]], names = first_end, set(self.name_by_host.values())
        for wait in episode.select_entries("waits", "start"):
            holders = names - {*wait["pending"], *wait["unreachable"], *wait["muted"]}
            if wait["history"] == history["id"] and wait["start"] > first_end and wait["applied_count"] == len(holders):
                times.update({name: min(times[name], wait["end"]) for name in holders})
        return times

    def check_settings(self, episode, checkpoint):
        for observer, verdicts in checkpoint["verdicts"].items():
            for name, verdict in verdicts.items():
                for key, setting in (((observer, f"mute:{name}"), "muted"), ((name, "drain"), "drained")):
                    writes = episode.list_final_writes(key)
                    last = episode.writes[key][-1]
                    allowed = {True} if last.is_durable and last.content else {bool(write.content) for write in writes}
                    if verdict in (setting, "routable"):
                        holds = (verdict == setting) in allowed
                        self.verify_rule("drains and mutes persist", holds, checkpoint["time"], observer, key, writes)

    def check_views(self, checkpoint):
        time, reference = checkpoint["time"], next(iter(checkpoint["views"].values()))
        rows, serials = sorted(reference["listing"]), sorted(row[2] for row in reference["listing"] if row[5])
        for host, view in checkpoint["views"].items():
            for interface in ("listing", "watch"):
                # The listed version of a conflict can rise without a change, and so without a line in a watch.
                difference = {
                    (*row[:3], None if interface == "watch" and row[:2] in view["conflicts"] else row[3], *row[4:])
                    for row in view[interface] or []
                }.symmetric_difference(
                    (*row[:3], None if interface == "watch" and row[:2] in view["conflicts"] else row[3], *row[4:])
                    for row in rows
                )
                self.verify_rule("P8 equal rows", not difference, time, host, interface, difference)
            self.verify_rule("P8 equal rows", sorted(view["conflicts"]) == sorted(reference["conflicts"]), time, host)
            for interface in ("http", "dns", "library"):
                answers = view[interface]
                is_fresh = all(answer and answer[0] for answer in answers)
                holds = is_fresh and sorted(route[0] for answer in answers for route in answer[1]) == serials
                self.verify_rule("interfaces agree", holds, time, host, interface)

    def check_final_rows(self, episode, checkpoint):
        """Check the rows of a checkpoint, and return them as the initial writes of the next episode."""
        view, initial_writes = next(iter(checkpoint["views"].values())), {}
        rows = {(row[0], row[1]): row for row in view["listing"]}
        for key in set(self.key_by_serial.values()):
            row, writes = rows.get(key), episode.list_final_writes(key)
            is_conflict, boot = list(key) in view["conflicts"], episode.get_live_boot(key[0], episode.end)["boot"]
            sources = [write for write in writes if write.get_serial() == (row and row[2])]
            sources = [it for it in sources if not row or may_show_state(key[1], it.content, row[4] == "running")]
            details = checkpoint["time"], key, row, "conflict" * is_conflict, writes[-4:]
            self.verify_rule("P1 acknowledged writes", sources, *details)
            is_routed = bool(row and row[5])
            is_healthy = key[1] != "lease" and (key[1] != "check-toggled" or checkpoint["is_backend_up"])
            if is_routed and sources:
                self.verify_rule("leases and checks end routes", is_healthy, *details)
                self.verify_rule("reboots end routes", any(write.boot == boot for write in sources), *details)
                self.verify_rule("stops hold", not self.has_final_stop(episode, key, writes, sources), *details)
            if not self.may_conflict(episode, key, writes, boot):
                self.verify_rule("conflicts have a cause", not is_conflict, *details)
                if is_healthy and not is_conflict and self.has_live_write(episode, key[0], writes, boot):
                    self.verify_rule("healthy rows stay routed", is_routed, *details)
            if sources and row:
                # A failed verdict hides the boot of the row.
                is_current = is_routed or (not is_healthy and sources[-1].boot == boot)
                initial_writes[key] = Write(sources[-1].content, boot=boot if is_current else None)
                initial_writes[key].is_conflict = is_conflict
        return initial_writes

    def has_live_write(self, episode, name, writes, boot):
        """Return whether the row certainly runs in `boot`, and no write of another boot can have superseded that."""
        other_writes = [write for write in writes if write.boot != boot]
        return all(write.is_running() for write in writes) and any(
            live.boot == boot
            and live.is_durable
            and all(not self.is_repeat(live) and episode.is_concurrent(name, live, other) for other in other_writes)
            for live in writes
        )

    def is_repeat(self, write):
        """Return whether an earlier request had the same content, so that `write` may have taken no version."""
        return self.requests_by_serial[write.get_serial()][0]["start"] != write.start

    def has_final_stop(self, episode, key, writes, sources):
        """Return whether a stop, delete or conflict is certainly not superseded by a write of the routed content."""
        last_writes = {write.history: write for write in episode.writes[key]}.values()
        return not any(write.is_running() for write in sources) or any(
            stop.is_durable
            and not stop.is_running()
            and (
                all(source.end < stop.start for source in sources)
                or stop in last_writes
                and stop.content
                and not self.is_repeat(stop)
                and all(episode.is_concurrent(key[0], stop, source) for source in sources)
            )
            for stop in writes
        )

    def may_conflict(self, episode, key, writes, boot):
        # A write of the live `boot` orders the running writes of different boots.
        has_live_write = any(write.boot == boot for write in writes)
        # A delete makes a conflict even if its own history has written the row again.
        deletes = [write for write in episode.writes[key] if write.content is None and write.history]
        return any(write.is_conflict or episode.may_be_in_doubt(key[0], write) for write in writes) or any(
            first.history != second.history
            and first.content != second.content
            and not (episode.is_before(first, second) or episode.is_before(second, first))
            and not (
                has_live_write
                and first.is_running()
                and second.is_running()
                and len({first.boot, second.boot} - {None}) == 2
            )
            for first in writes
            for second in writes + deletes
        )


def print_violations(record, violations):
    for rule, entries in violations.items():
        print(f"VIOLATION of '{rule}', {len(entries)} times")
        for time, entry in {int(entry[0] // 20): (entry[0], entry[1:]) for entry in reversed(entries)}.values():
            start = max([point["time"] for point in record.get("checkpoints", []) if point["time"] < time], default=0)
            steps = sorted(record.get("faults", []) + record.get("notes", []), key=lambda step: step["time"])
            print(f"  {time:.2f}: {entry}")
            print("   ", [f"{step['time']:.1f} {step['text']}" for step in steps if start < step["time"] < time])


if __name__ == "__main__":
    loaded_record = json.loads((Path(sys.argv[1]) / "record.json").read_text())
    checker = Checker(loaded_record)
    print_violations(loaded_record, checker.check_record())
    print(dict(checker.check_counts))
    sys.exit(bool(checker.violations))
