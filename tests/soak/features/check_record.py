"""Checks a record of record_run.py against the rules that README.md in this directory lists.

Usage: check_record.py OUTPUT_DIRECTORY. It exits with 1 after a violation, or if it misses a planted one.
"""

import gc
import pickle
import sys
from collections import Counter, defaultdict
from dataclasses import replace
from pathlib import Path

import read_rules
import write_rules
from entries import Record
from planted_violations import PLANTERS
from timeline import Timeline

CHECKS = [
    write_rules.check_writes,
    write_rules.check_reverts,
    write_rules.check_waits_after_disk_losses,
    write_rules.check_removal_limit,
    write_rules.check_histories,
    read_rules.check_reads,
    read_rules.check_versions,
    read_rules.check_resumptions,
    read_rules.check_hosts,
    read_rules.check_policies,
]


def print_verdicts(record: Record) -> list[str]:
    """Return the violated rules. Those that start with the id of a known issue do not fail the run."""
    timeline, check_counts, violations = Timeline(record), Counter[str](), defaultdict(list)
    for check in CHECKS:
        for rule, holds, time, details in check(timeline):
            check_counts[rule] += 1
            if not holds:
                violations[rule].append(f"{time:.3f} {details}")
    for rule, count in sorted(check_counts.items()):
        print(f"{count:9} checks, {len(violations[rule])} violations: {rule}")
        for text in violations[rule][:3]:
            print(f"          {text[:3000]}")
    return [rule for rule, texts in violations.items() if texts]


def is_detected(rule: str, encoded_record: bytes) -> bool:
    record = pickle.loads(encoded_record)
    check, plant_violation = PLANTERS[rule]
    plant_violation(record)
    return any(name == rule and not holds for name, holds, *_ in check(Timeline(record)))


def list_missed_rules(record: Record) -> list[str]:
    """Plant a violation of each rule in a copy of the record. It keeps one read in 20, which shortens the check."""
    encoded_record = pickle.dumps(replace(record, reads=record.reads[::20], history_reads=record.history_reads[::20]))
    return [rule for rule in PLANTERS if not is_detected(rule, encoded_record)]


def main() -> int:
    gc.disable()
    record: Record = pickle.loads((Path(sys.argv[1]) / "record.pickle").read_bytes())
    statuses = Counter(write.error_code or write.status for writes in record.writes.values() for write in writes)
    print(f"Faults: {dict(Counter(fault.kind for fault in record.faults))}\nWrites: {dict(statuses)}", *record.errors)
    violated_rules = print_verdicts(record)
    if record.errors or any(not rule.startswith("K") for rule in violated_rules):
        return 1
    missed_rules = list_missed_rules(record)
    print(f"Planted violations of {len(PLANTERS)} rules; missed: {missed_rules}")
    return int(bool(missed_rules))


if __name__ == "__main__":
    sys.exit(main())
