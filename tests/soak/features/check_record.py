"""Checks a record of record_run.py against the rules that README.md in this directory lists.

Usage: check_record.py OUTPUT_DIRECTORY. It exits with 1 after a violation, or if it misses a planted one.
"""

import pickle
import sys
from collections import Counter, defaultdict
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


def print_verdicts(record: Record) -> tuple[Counter[str], Counter[str]]:
    """Return the number of checks and of violations by rule."""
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
    return check_counts, Counter({rule: len(texts) for rule, texts in violations.items()})


def is_detected(rule: str, encoded_record: bytes, violation_count: int) -> bool:
    """Return whether the planter of `rule` adds a violation to the `violation_count` that the record has."""
    record = pickle.loads(encoded_record)
    check, plant_violation = PLANTERS[rule]
    plant_violation(record)
    violations = (name for name, holds, *_ in check(Timeline(record)) if name == rule and not holds)
    return any(index == violation_count for index, _ in enumerate(violations))


def main() -> int:
    encoded_record = (Path(sys.argv[1]) / "record.pickle").read_bytes()
    record: Record = pickle.loads(encoded_record)
    statuses = Counter(write.error_code or write.status for writes in record.writes.values() for write in writes)
    print(f"Faults: {dict(Counter(fault.kind for fault in record.faults))}\nWrites: {dict(statuses)}", *record.errors)
    check_counts, violation_counts = print_verdicts(record)
    rules = sorted({*PLANTERS, *check_counts})
    missed_rules = [rule for rule in rules if not is_detected(rule, encoded_record, violation_counts[rule])]
    print(f"Planted violations of {len(rules)} rules; missed: {missed_rules}")
    return int(bool(record.errors or violation_counts.total() or missed_rules))


if __name__ == "__main__":
    sys.exit(main())
