"""Hosts that two apps list take about 900 bytes each of private memory on every server, outside all budgets.

Promises (PROP-7, BRIEF-12, "Memory bounds" of crates/zroute-proto/README.md): an agent's memory is bounded by named
limits, and no bad update harms all servers.
Trigger: two owners each write ROW_COUNT rows with the same 32 hosts under different apps, as in a faulty migration. All
writes are valid, and reach an eighth of an owner's row limit.
Expected: a bystander's private memory stays below MEMORY_LIMIT_MIB, with which the project runs agents beside a faulty
peer.
Got: over 800 MiB. At the row limit it would be 7 GiB for each pair of owners.
--control gives the second owner other hosts. The script needs 3 cores and 4 GiB.
"""

# case: fixed K1012

import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result
from inspection import get_metric, get_private_memory_mib

ROW_COUNT, BATCH_ROW_COUNT, MEMORY_LIMIT_MIB = 31_000, 1000, 512


def make_domain_row(index: int, app_prefix: str, zone: str) -> dict:
    hosts = [f"h{host_index}.c{index}.{zone}" for host_index in range(32)]
    return make_upsert(f"domains-{index}", f"{app_prefix}-{index}", "stopped", hosts=hosts)


with Fleet(3) as fleet:
    first_owner, second_owner, bystander = fleet.nodes
    for owner, app_prefix, zone in (
        (first_owner, "old", "test"),
        (second_owner, "new", "invalid" if IS_CONTROL else "test"),
    ):
        for start_index in range(0, ROW_COUNT, BATCH_ROW_COUNT):
            indexes = range(start_index, start_index + BATCH_ROW_COUNT)
            owner.commit_changes([make_domain_row(index, app_prefix, zone) for index in indexes])
    fleet.wait_for_equal_digests(60)
    time.sleep(10)
    memory_mib = get_private_memory_mib(bystander)
    report_result(
        memory_mib > MEMORY_LIMIT_MIB,
        f"the bystander has {memory_mib} MiB of private memory and a table of "
        f"{bystander.table_path.stat().st_size >> 20} MiB; "
        f"zroute_table_bytes reports {int(get_metric(bystander, 'zroute_table_bytes')) >> 20} MiB",
    )
