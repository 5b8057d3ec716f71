"""Plants one wrong answer at a time in a record, to show that the checker reports it.

Usage: plant.py OUTPUT_DIRECTORY. The record must have no violation. It exits with 1 if a planted one is not reported.
"""

import json
import sys
from pathlib import Path

from check import Checker


def list_reads(record, suffix):
    return [read for read in record["reads"] if read["app"].endswith(suffix) and read["is_fresh"] and read["routes"]]


def list_final_rows(record, row_id):
    """Return every host's copies of one row of each owner at the first checkpoint."""
    views = record["checkpoints"][0]["views"].values()
    return [row for view in views for row in view["listing"] + view["watch"] if row[1] == row_id]


def find_first_serials(record, row_id):
    """Return the first running content of row_id, by owner."""
    requests = [request for request in record["writes"] if request["changes"].get(row_id)]
    return {request["name"]: request["changes"][row_id]["serial"] for request in reversed(requests)}


def plant_outdated_routes(record):
    serials = find_first_serials(record, "swap-0")
    for read in list_reads(record, "-swap")[-50:]:
        read["routes"] = [[serials[read["name"]], None]]


def plant_empty_answers(record):
    for read in list_reads(record, "-canary")[::100]:
        read["routes"] = []


def plant_partial_transaction(record):
    serials = {row_id: find_first_serials(record, row_id) for row_id in ("swap-0", "swap-1")}
    for read in list_reads(record, "-swap")[::100]:
        read["routes"] = [[by_name[read["name"]], None] for by_name in serials.values()]


def plant_lower_version(record):
    for entry in record["watch_rows"][-50:]:
        entry["row"][3] = 1


def plant_unknown_row(record):
    list_reads(record, "-canary")[0]["routes"][0][0] = 1


def plant_lost_writes(record):
    serials = find_first_serials(record, "swap-0")
    for row in list_final_rows(record, "swap-0"):
        row[2] = serials[row[0]]


def plant_routed_stops(record):
    for row in list_final_rows(record, "swap-0") + list_final_rows(record, "swap-1"):
        row[5] = True


def plant_routed_leases(record):
    for row in list_final_rows(record, "lease"):
        row[5] = True


def plant_conflicts(record):
    for view in record["checkpoints"][0]["views"].values():
        view["conflicts"] += [row[:2] for row in view["listing"] if row[1] == "canary"]


def plant_differing_watch(record):
    next(iter(record["checkpoints"][0]["views"].values()))["watch"].pop()


def plant_differing_dns(record):
    answers = next(iter(record["checkpoints"][0]["views"].values()))["dns"]
    next(routes for _, routes in answers if routes).pop()


def plant_drains(record):
    for verdicts in record["checkpoints"][0]["verdicts"].values():
        verdicts.update(dict.fromkeys(verdicts, "drained"))


def plant_routed_unverified_rows(record):
    """Record a disk loss inside a cut for every owner, whose canaries stay routed."""
    end = record["checkpoints"][0]["time"]
    record["faults"] = []
    for history in record["histories"]:
        requests = [request for request in record["writes"] if request["history"] == history["id"]]
        history["time"] = requests[1]["start"] if requests[1:] else history["time"]
    record.setdefault("cuts", []).append({"names": [], "hosts": [], "start": 0, "end": end})


PLANTS = {
    plant_outdated_routes: ["routes follow confirmed writes", "P6 shown stops"],
    plant_empty_answers: ["healthy rows stay routed"],
    plant_partial_transaction: ["transactions are atomic"],
    plant_lower_version: ["P2 versions"],
    plant_unknown_row: ["shown rows were written"],
    plant_lost_writes: ["P1 acknowledged writes"],
    plant_routed_stops: ["stops hold"],
    plant_routed_leases: ["leases and checks end routes"],
    plant_conflicts: ["conflicts have a cause"],
    plant_differing_watch: ["P8 equal rows"],
    plant_differing_dns: ["interfaces agree"],
    plant_drains: ["drains and mutes persist"],
    plant_routed_unverified_rows: ["unverified rows are not routed"],
}


def load_first_episode(text):
    record = json.loads(text)
    end = record["checkpoints"][0]["time"]
    return {
        section: [entry for entry in entries if entry.get("time", entry.get("start")) <= end]
        for section, entries in record.items()
    }


episode_text = json.dumps(load_first_episode((Path(sys.argv[1]) / "record.json").read_text()))
missed_count = 0
for plant, rules in PLANTS.items():
    planted_record = json.loads(episode_text)
    plant(planted_record)
    missed_rules = set(rules) - set(Checker(planted_record).check_record())
    print(f"{plant.__name__}: {f'MISSED by {missed_rules}' if missed_rules else 'reported'}")
    missed_count += len(missed_rules)
sys.exit(bool(missed_count))
