"""Checks a record of history_load.py against the promises. Usage: history_check.py [--plant] RECORD_DIRECTORY...

A read's horizon for an owner is the time before which all of that owner's acknowledged writes must be visible to it.
--plant corrupts the record once for each rule and prints whether the rule fires.
"""

import bisect
import itertools
import pickle
import sys
from collections import Counter, defaultdict
from pathlib import Path

STEP_S, INFINITY = 0.1, float("inf")


class Register:
    """The writes of one key, each (start, latest time of effect, value, is_acknowledged, end)."""

    def __init__(self, writes, initial_value):
        self.writes = sorted(
            [(-INFINITY, -INFINITY, initial_value, True, -INFINITY), *writes], key=lambda write: write[0]
        )
        self.starts = [write[0] for write in self.writes]
        self.max_ends = list(itertools.accumulate((write[1] for write in self.writes), max))
        acknowledged = sorted((write[1], write[0]) for write in self.writes if write[3])
        self.ack_times = [end for end, _ in acknowledged]
        self.max_starts = list(itertools.accumulate((start for _, start in acknowledged), max))

    def get_barrier(self, horizon):
        return self.max_starts[max(bisect.bisect_left(self.ack_times, horizon) - 1, 0)]

    def list_possible_writes(self, horizon, end):
        barrier = self.get_barrier(horizon)
        return [
            write
            for write in self.writes[bisect.bisect_left(self.max_ends, barrier) : bisect.bisect(self.starts, end)]
            if write[1] >= barrier
        ]


class Checker:
    def __init__(self, record):
        self.record, self.nodes, self.origin = record, record["nodes"], record["start"]
        self.violations, self.counts = defaultdict(list), Counter()
        self.index_writes()
        self.build_timelines()

    def report(self, rule, time, observer, owner, detail):
        self.violations[rule, observer, owner].append((round(time - self.origin, 2), detail))

    def list_faults(self, node, *kinds):
        return [
            fault
            for fault in self.record["faults"]
            if fault.get("node") == node and any(kind in fault["kind"] for kind in kinds or [""])
        ]

    def index_writes(self):
        self.contents, self.acks = {}, defaultdict(list)
        writes, drains, mutes = defaultdict(list), defaultdict(list), defaultdict(list)
        ordered = sorted(self.record["writes"], key=lambda write: write["start"])
        for write in ordered:
            if write["status"] == 200:
                self.acks[write["owner"]].append((write["start"], write["end"], write["version"]))
        for write in ordered:
            owner, is_acknowledged = write["owner"], write["status"] == 200
            self.counts[f"write_{write['status']}"] += 1
            if write["status"] and 400 <= write["status"] < 500:
                continue
            effect_end = write["end"] if is_acknowledged else self.get_next_ack_time(owner, write["end"])
            for key, content in write["changes"].items():
                writes[owner, key].append((write["start"], effect_end, content, is_acknowledged, write["end"]))
                if content:
                    self.contents.setdefault(content[0], (owner, key, content, write["start"]))
            if "drain" in write:
                drains[owner].append((write["start"], effect_end, write["drain"], is_acknowledged, write["end"]))
        for observer, owner, start, end, is_muted in self.record["mutes"]:
            mutes[observer, owner].append((start, end, is_muted, True, end))
        for (observer, _), entries in mutes.items():
            # Mutes are lost with the disk.
            entries += [(fault["start"], fault["end"], False, False, 0) for fault in self.list_faults(observer, "disk")]
        self.registers = {
            owner: {key: Register(entries, None) for (name, key), entries in writes.items() if name == owner}
            for owner in self.nodes
        }
        self.drains = {owner: Register(drains[owner], False) for owner in self.nodes}
        self.mutes = {pair: Register(mutes[pair], False) for pair in itertools.product(self.nodes, repeat=2)}
        self.reboots = {
            owner: sorted(fault["start"] for fault in self.list_faults(owner, "reboot")) for owner in self.nodes
        }

    def get_next_ack_time(self, owner, time):
        index = bisect.bisect(self.acks[owner], (time,))
        return self.acks[owner][index][1] if index < len(self.acks[owner]) else INFINITY

    def get_step(self, time):
        return max(int((time - self.origin) / STEP_S), 0)

    def measure_clean_time(self, intervals):
        """Return for each step the seconds since the last of intervals."""
        is_dirty = [False] * self.step_count
        for start, end in intervals:
            for step in range(max(self.get_step(start) - 1, 0), min(self.get_step(end) + 2, self.step_count)):
                is_dirty[step] = True
        return list(itertools.accumulate(is_dirty, lambda total, dirty: 0 if dirty else total + STEP_S, initial=5))[1:]

    def build_timelines(self):
        self.step_count = self.get_step(self.record["end"] + 10)
        faults = [fault for fault in self.record["faults"] if self.record["profile"] != "gentle"]

        def measure(predicate, source=faults):
            return self.measure_clean_time([(f["start"], f["end"]) for f in source if predicate(f)])

        self.uptimes = {node: measure(lambda f: f.get("node") == node) for node in self.nodes}
        self.exact_uptimes = {
            node: measure(lambda f: f.get("node") == node, self.record["faults"]) for node in self.nodes
        }
        self.writable_times = {
            node: measure(lambda f: node in (f.get("node"), f.get("target")), self.record["faults"])
            for node in self.nodes
        }
        network, exact_network = measure(lambda f: "pairs" in f), measure(lambda f: "pairs" in f, self.record["faults"])
        self.horizons, self.fresh_horizons, self.connected_times, self.reachable_times = {}, {}, {}, {}
        for pair in itertools.permutations(self.nodes, 2):
            observer, owner = pair
            link = measure(lambda f: pair in f.get("pairs", ()) or pair[::-1] in f.get("pairs", ()))
            writes = self.mutes[pair].writes
            unmuted = self.measure_clean_time(
                [(a[0], b[1]) for a, b in zip(writes, writes[1:] + [(0, self.record["end"])]) if a[2]]
            )
            self.connected_times[pair] = list(map(min, link, unmuted, self.uptimes[owner], self.uptimes[observer]))
            self.reachable_times[pair] = list(map(min, network, unmuted, self.uptimes[owner]))
            healthy = list(map(min, exact_network, unmuted, self.exact_uptimes[owner], self.exact_uptimes[observer]))

            def derive(times, required_s, bound_s):
                return list(
                    itertools.accumulate(
                        (
                            self.origin + step * STEP_S - bound_s if time >= required_s else -INFINITY
                            for step, time in enumerate(times)
                        ),
                        max,
                    )
                )

            self.horizons[pair] = [
                ("P1_P8_connected_15s", derive(self.connected_times[pair], 15, 15)),
                ("P3_10s", derive(healthy, 12, 10)),
                ("P3_2s", derive(healthy, 14, 2)),
            ]

    def list_horizons(self, observer, owner, start, is_fresh):
        if observer == owner:
            return [("A6_own_write", start)]
        step = self.get_step(start)
        horizons = [(rule, values[step]) for rule, values in self.horizons[observer, owner]]
        if is_fresh and self.reachable_times[observer, owner][step] > 12:
            horizons.append(("R1_G16_fresh_10s", start - 10))
        return sorted(horizons, key=lambda entry: entry[1])

    def explain_wrong_row(self, owner, key, serial, is_routable, horizon, end):
        possible = [
            write
            for write in self.registers[owner][key].list_possible_writes(horizon, end)
            if write[2] and write[2][0] == serial
        ]
        if not possible:
            return "superseded"
        if not is_routable:
            return None
        if all(write[2] for write in self.drains[owner].list_possible_writes(horizon, end)):
            return "A9_drained"
        last_start = max(write[0] for write in possible)
        if any(
            last_start < reboot and self.get_next_ack_time(owner, reboot + 0.1) < horizon
            for reboot in self.reboots[owner]
        ):
            return "G8_rebooted"
        ttl_s = possible[0][2][3]
        if (
            ttl_s
            and max(write[1] for write in possible) + ttl_s + 1.5 < horizon
            and self.writable_times[owner][self.get_step(horizon)] > 25
        ):
            return "H7_expired"
        if (
            any(possible[0][2][4:])
            and horizon > 0
            and self.exact_uptimes[owner][self.get_step(horizon)] > 25
            and not any(opened < end and horizon - 3.5 < closed for opened, closed in self.record["backend"])
        ):
            return "H10_unhealthy"
        return None

    def is_row_required(self, owner, key, app, must_be_routable, horizon, end):
        register = self.registers[owner][key]
        possible = register.list_possible_writes(horizon, end)
        if not all(write[2] and app in (None, write[2][1]) for write in possible):
            return False
        if not must_be_routable:
            return True
        barrier = register.get_barrier(horizon)
        if any(write[2][2] != "running" or any(write[2][4:]) for write in possible) or any(
            barrier - 0.1 < reboot < end for reboot in self.reboots[owner]
        ):
            return False
        if ttl_s := possible[0][2][3]:
            times = [write[1] for write in possible if horizon <= write[1] <= end] + [end]
            if any(register.get_barrier(time) + ttl_s - 0.05 < time for time in times):
                return False
        return not any(write[2] for write in self.drains[owner].list_possible_writes(horizon, end))

    def list_keys(self, owner, app):
        prefix = {"app": "k", "gro": "g", "lea": "lease", "sol": "solo"}[app[:3]] if app else ""
        return [key for key in self.registers[owner] if key.startswith(prefix) and key != "filler"]

    def check_read(self, observer, interface, app, start, end, is_fresh, rows):
        is_listing, rows_by_owner = interface in ("listing", "watch"), defaultdict(dict)
        self.counts[interface] += 1
        if is_fresh and any(
            fault["start"] + 5.3 + 7 * (fault["kind"] == "term") < start
            and end < fault["end"]
            and fault["kind"] != "crash_loop"
            for fault in self.faults_by_node[observer]
        ):
            self.report("G11_fresh_while_agent_down", start, observer, None, interface)
        for owner, key, version, serial, is_routable in rows:
            known = self.contents.get(serial)
            if not known or known[3] > end or app not in (None, known[2][1]) or (owner and known[:2] != (owner, key)):
                self.report("G9_A32_never_written", start, observer, owner, (interface, key, serial))
                continue
            owner, key, content, _ = known
            if key in rows_by_owner[owner]:
                self.report("duplicate_row", start, observer, owner, (interface, key))
            rows_by_owner[owner][key] = (serial, is_routable)
            if is_routable and content[2] != "running":
                self.report("A3_routed_not_running", start, observer, owner, (interface, key))
            if version and self.serial_by_version.setdefault((owner, version), serial) != serial:
                self.report("S18_version_reused", start, observer, owner, (interface, key, version))
        for owner in self.nodes:
            shown = rows_by_owner[owner]
            if not shown and app and app.startswith("solo") and app != f"solo-{owner}":
                continue
            has_route = any(is_routable for _, is_routable in shown.values())
            horizons = self.list_horizons(observer, owner, start, is_fresh and has_route)
            if interface == "watch" and not has_route:
                shown = {}
            for key, (serial, is_routable) in shown.items():
                self.counts["rows"] += 1
                if self.explain_wrong_row(owner, key, serial, is_routable, horizons[-1][1], end):
                    rule, cause = next(
                        (rule, cause)
                        for rule, horizon in horizons
                        if (cause := self.explain_wrong_row(owner, key, serial, is_routable, horizon, end))
                    )
                    self.report(f"{rule}:{cause}", start, observer, owner, (interface, is_fresh, key, serial))
            if has_route:
                if all(write[2] for write in self.mutes[observer, owner].list_possible_writes(start, end)):
                    self.report("Q16_muted_owner_routed", start, observer, owner, (interface, is_fresh))
                if is_fresh and any(
                    fault["start"] + 15 + 5 * (fault["kind"] == "crash_loop") < start and end < fault["end"]
                    for fault in self.faults_by_node[owner]
                ):
                    self.report("P7_dead_owner_routed", start, observer, owner, interface)
                if is_fresh and any(
                    cut["start"] + 15 < start and end < cut["end"] and (owner, observer) in cut["pairs"]
                    for cut in self.cuts
                ):
                    self.report("P7_M11_cut_off_owner_routed", start, observer, owner, interface)
            if app == "group" and shown:
                times = {self.contents[serial][3] for serial, _ in shown.values()}
                self.counts["groups"] += 1
                if len(times) > 1 or len(shown) != (6 if is_listing else 3):
                    possible = self.registers[owner]["g0"].list_possible_writes(min(times), end)
                    if not any((owner, write[0]) in self.large_writes for write in possible):
                        self.report("G4_partial_transaction", start, observer, owner, (interface, is_fresh, shown))
            steps, duration_s = self.get_step(end), end - start
            is_own_and_up = observer == owner and self.uptimes[owner][steps] > duration_s
            if shown and (is_listing or has_route):
                presence = "row_missing"
            elif (
                is_fresh
                and (not rows or interface == "watch")
                and (
                    is_own_and_up
                    or observer != owner
                    and self.reachable_times[observer, owner][steps] > 15 + duration_s
                )
            ):
                presence = "G2_fresh_empty"
            elif observer != owner and self.connected_times[observer, owner][steps] > 15 + duration_s:
                presence = "G1_M7_owner_missing"
            else:
                continue
            if (
                presence == "G2_fresh_empty"
                and app == f"solo-{owner}"
                and not any(reboot < end for reboot in self.reboots[owner])
                and not any(write[2] for write in self.drains[owner].list_possible_writes(horizons[-1][1] - 8, end))
            ):
                self.report("G2_fresh_empty_for_app_that_always_runs", start, observer, owner, interface)
            for key in self.keys_by_app.get((owner, app)) or self.keys_by_app.setdefault(
                (owner, app), self.list_keys(owner, app)
            ):
                if key in shown and (shown[key][1] or not has_route):
                    continue
                must_be_routable = not is_listing or key in shown or (interface == "watch" and not shown)
                self.counts["absences"] += 1
                if self.is_row_required(owner, key, app, must_be_routable, horizons[-1][1], end):
                    rule = next(
                        rule
                        for rule, horizon in horizons
                        if self.is_row_required(owner, key, app, must_be_routable, horizon, end)
                    )
                    self.report(
                        f"{rule}:{presence}" if presence == "row_missing" else presence,
                        start,
                        observer,
                        owner,
                        (interface, is_fresh, app, key),
                    )

    def check_order(self, reads):
        """P2, P6, G3 and G5: a read that starts after another has ended shows no older row, and no row that the other has lost."""
        events = [
            (read[3 + is_end], is_end, index)
            for index, read in enumerate(reads)
            for is_end in (0, 1)
            if read[1] not in ("dns", "watch")
        ]
        events += [(entry[1], 2, index) for index, entry in enumerate(self.record["watch_rows"])]
        latest, current, removed, absences = {}, defaultdict(dict), {}, {}
        for time, phase, index in sorted(events):
            if phase == 2:
                observer, _, (owner, key, version, _, _), previous_version = self.record["watch_rows"][index]
                if version < previous_version:
                    self.report("A18_watch_version_backward", time, observer, owner, key)
                latest[observer, owner, key] = max(latest.get((observer, owner, key), (0,)), (version, -time, "watch"))
                continue
            observer, interface, app, _, _, is_fresh, rows = reads[index]
            is_listing = interface == "listing"
            if phase == 0:
                for owner, key, version, _, is_routable in rows:
                    earlier = latest.get((observer, owner, key), (0,))
                    if version < earlier[0]:
                        self.report(
                            "P2_G5_version_backward",
                            time,
                            observer,
                            owner,
                            (
                                interface,
                                is_fresh,
                                key,
                                earlier[0] - version,
                                earlier[2],
                                round(-earlier[1] - self.origin, 2),
                            ),
                        )
                    elif (removal := removed.get((observer, owner, key, version))) and (
                        is_routable or removal[0] == "listing"
                    ):
                        self.report(
                            "P6_removed_row_returns", time, observer, owner, (interface, is_fresh, key, removal)
                        )
                keys, owners = {row[:2] for row in rows}, {row[0] for row in rows}
                absences[index] = [
                    (*key, version)
                    for key, (version, is_routable) in current[observer, app].items()
                    if key[0] in owners and key not in keys and (is_listing or is_routable)
                ]
            else:
                for owner, key, version in absences.pop(index):
                    removed.setdefault((observer, owner, key, version), (interface, round(time - self.origin, 2)))
                    current[observer, app].pop((owner, key), None)
                for owner, key, version, _, is_routable in rows:
                    latest[observer, owner, key] = max(
                        latest.get((observer, owner, key), (0,)), (version, -time, interface)
                    )
                    current[observer, app][owner, key] = version, is_routable

    def check_acknowledgements(self):
        for owner, acks in self.acks.items():
            by_end = sorted((end, version) for _, end, version in acks)
            maxima = list(itertools.accumulate((version for _, version in by_end), max))
            for start, _, version in acks:
                if (index := bisect.bisect(by_end, (start,))) and version < maxima[index - 1]:
                    self.report("A6_response_version_backward", start, owner, owner, maxima[index - 1] - version)

    def check_checkpoints(self):
        for checkpoint in self.record["checkpoints"]:
            start, end = checkpoint["start"], checkpoint["end"]
            self.counts["checkpoints"] += 1
            for problem in checkpoint["problems"]:
                self.report("P8_A17_not_converged", start, None, None, problem)
            if len(set(checkpoint.get("dead_rows", {}).values())) > 1:
                self.report(
                    "P8_dead_owner_listings_differ", start, None, checkpoint["dead_node"], checkpoint["dead_rows"]
                )
            for observer, rows in list(checkpoint["listings"].items())[:1]:
                shown = {row[:2]: row for row in rows}
                for owner, registers in self.registers.items():
                    if owner == checkpoint.get("dead_node"):
                        continue
                    fillers = checkpoint["fillers"].get(owner, {})
                    if list(fillers.values()) not in ([], [self.record["filler_counts"][owner]]):
                        self.report("A5_large_transaction_partial", start, observer, owner, fillers)
                    for key, register in registers.items():
                        row = shown.get((owner, key))
                        serial = next(iter(fillers), None) if key == "filler" else row and row[3]
                        possible = register.list_possible_writes(start, end)
                        if serial not in [write[2] and write[2][0] for write in possible]:
                            self.report(
                                "P1_final_state",
                                start,
                                observer,
                                owner,
                                (
                                    key,
                                    serial and round(self.contents[serial][3] - self.origin, 2),
                                    [(round(write[0] - self.origin, 2), write[2]) for write in possible[:2]],
                                ),
                            )
                        elif row and row[4] and (cause := self.explain_wrong_row(owner, key, serial, True, start, end)):
                            self.report(f"final_state:{cause}", start, observer, owner, key)
                        elif row and not row[4] and self.is_row_required(owner, key, None, True, start, end):
                            self.report("final_state:not_routable", start, observer, owner, key)

    def check_record(self):
        self.serial_by_version, self.keys_by_app = {}, {}
        self.faults_by_node = {node: self.list_faults(node) for node in self.nodes}
        self.cuts = [fault for fault in self.record["faults"] if fault["kind"] in ("cut", "one_way")]
        self.large_writes = {
            (write["owner"], write["start"])
            for write in self.record["writes"]
            if "filler" in write["changes"] and self.record["filler_counts"][write["owner"]] > 900
        }
        for read in self.record["reads"]:
            self.check_read(*read)
        self.check_order(self.record["reads"])
        self.check_acknowledgements()
        self.check_checkpoints()
        for time, rule, node, detail in self.record["notes"]:
            self.report(rule, time, node, None, detail)
        for node, quarantine in self.record["quarantines"].items():
            for entry in quarantine.get("entries", []):
                self.report(
                    "valid_input_quarantined",
                    self.origin,
                    node,
                    None,
                    (entry["reason"], entry["source"], entry["detail"], entry["time"]),
                )
        return self


def plant_violations(record):
    """Add one wrong answer at a time to a record without violations, and print the rules that fire."""
    baseline = Checker(record).check_record()
    origin, reads, contents = baseline.origin, record["reads"], baseline.contents
    checkpoint = record["checkpoints"][-1]
    now = checkpoint["start"]
    early = next(
        read
        for read in reads
        if read[1] == "table" and read[2] == "group" and len(read[6]) > 3 and read[6][0][0] != read[0]
    )
    own = next(
        read for read in reads if read[1] == "table" and read[2] == "group" and read[6] and read[6][0][0] == read[0]
    )

    def move(read, time, **fields):
        return (
            fields.get("observer", read[0]),
            read[1],
            read[2],
            time,
            time + 0.001,
            True,
            fields.get("rows", read[6]),
        )

    stopped = next(
        (owner, key, 1, serial, True)
        for serial, (owner, key, content, _) in contents.items()
        if content[1:3] == ("group", "stopped")
    )
    lease = next(
        (owner, key, 2, serial, True)
        for owner, key, _, serial, _ in checkpoint["listings"]["n0"]
        if key.startswith("lease")
    )
    lease_time = record["end"] + 8
    owner, solo = (
        early[6][0][0],
        next(
            read
            for read in reads
            if read[1] == "table" and read[2].startswith("solo") and read[6] and read[3] > origin + 30
        ),
    )

    def fault(kind, node, start, end):
        return {"faults": record["faults"] + [{"kind": kind, "node": node, "start": start, "end": end}]}

    def write(time, **fields):
        return {
            "writes": record["writes"]
            + [
                {
                    "owner": owner,
                    "start": time,
                    "end": time + 0.01,
                    "status": 200,
                    "version": 1,
                    "changes": {},
                    **fields,
                }
            ]
        }

    cases = {
        "P2_G5_version_backward": {"reads": reads + [move(early, now)]},
        "P1_P8_connected_15s:superseded": {"reads": [move(early, now)]},
        "A6_own_write:superseded": {"reads": [move(own, now)]},
        "P3_2s:row_missing": write(origin + 20, changes={"solo3": (3, f"solo-{owner}", "running", None)}),
        "P6_removed_row_returns": {
            "reads": [early, move(early, early[4] + 0.01, rows=early[6][1:]), move(early, early[4] + 0.02)]
        },
        "G4_partial_transaction": {"reads": [move(early, early[3], rows=early[6][1:])]},
        "A3_routed_not_running": {"reads": [move(early, now, rows=[stopped])]},
        "G9_A32_never_written": {"reads": [move(early, now, rows=[("n0", "g0", 5, 7, True)])]},
        "S18_version_reused": {"reads": [move(early, early[3], rows=[(*row[:2], 9, *row[3:]) for row in early[6]])]},
        "G2_fresh_empty": {"reads": [move(solo, now, rows=[])]},
        "H7_expired": {
            "reads": [(lease[0], "table", "leased", lease_time, lease_time, True, [lease])],
            "writes": [entry for entry in record["writes"] if entry["start"] < now],
        },
        "H10_unhealthy": {"backend": []},
        "P7_dead_owner_routed": fault("kill", owner, origin + 1, origin + 30),
        "G11_fresh_while_agent_down": fault("kill", owner, origin + 1, origin + 10),
        "G8_rebooted": fault("reboot", owner, origin + 5, origin + 5.1),
        "A9_drained": write(now - 3, drain=True),
        "Q16_muted_owner_routed": {"mutes": [(early[0], owner, origin, origin + 0.01, True)]},
        "P1_final_state": write(now - 1, changes={"k0": (3, "app0", "running", None)}),
        "A6_response_version_backward": write(now),
        "A5_large_transaction_partial": {"checkpoints": [{**checkpoint, "fillers": {"n0": {next(iter(contents)): 7}}}]},
        "A18_watch_version_backward": {"watch_rows": [("n0", now, early[6][0], 1 << 60)]},
    }
    print("violations without planting:", sorted({rule for rule, _, _ in baseline.violations}))
    for expected_rule, fields in cases.items():
        rules = {rule for rule, _, _ in Checker({**record, **fields}).check_record().violations}
        print(expected_rule, "detected" if any(expected_rule in rule for rule in rules) else f"MISSED {rules}")


if __name__ == "__main__":
    for directory in (argument for argument in sys.argv[1:] if not argument.startswith("--")):
        loaded_record = pickle.loads((Path(directory) / "record.pickle").read_bytes())
        if "--plant" in sys.argv:
            plant_violations(loaded_record)
            continue
        checker = Checker(loaded_record).check_record()
        print(
            "==",
            directory,
            dict(checker.counts),
            "faults",
            len(loaded_record["faults"]),
            "mutes",
            len(loaded_record["mutes"]) // 2,
            "waits",
            [round(checkpoint["wait_s"]) for checkpoint in loaded_record["checkpoints"]],
        )
        groups = defaultdict(list)
        for (rule_name, observer_name, owner_name), entries in checker.violations.items():
            groups[rule_name, owner_name] += [(time_s, observer_name, detail) for time_s, detail in entries]
        for (rule_name, owner_name), entries in sorted(
            groups.items(), key=lambda item: min(entry[0] for entry in item[1])
        ):
            entries.sort(key=lambda entry: entry[0])
            print(
                f"  {rule_name} owner={owner_name} at={','.join(sorted({str(entry[1]) for entry in entries}))} x{len(entries)} {entries[0][0]}..{entries[-1][0]}",
                str(entries[0][1:])[:400],
            )
