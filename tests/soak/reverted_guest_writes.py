"""A guest that is reverted to a snapshot with memory gives two different writes one version.

Usage: reverted_guest_writes.py BEFORE AFTER [--more-writes] [--control]. BEFORE and AFTER are stop, delete, drain or start.
Promises: P1, P2, P6 and P8.
Trigger: after the snapshot, BEFORE is applied to web-1. The hypervisor reverts the guest, and a client at once applies AFTER
to web-2. With --more-writes, 20 other rows are also written before the revert.
Expected: 20 s later all tables are equal, no stop, delete or drain is undone, and no listed version has decreased. After
an undrain, the other instances are still routed. One that has started at a new address may be a conflict.
--control sends the second write 10 s after the revert. `guest.py` names the packages that it needs.
"""

import sys
import time

from bridged_network import BridgedFleet
from guest import Guest
from harness import IS_CONTROL, make_upsert, report_result, wait_until
from inspection import get_answers

OPERATIONS = dict(zip(("web-1", "web-2"), sys.argv[1:3]))


def apply_operation(node, instance_id):
    operation = OPERATIONS[instance_id]
    if operation == "drain":
        assert node.send_request("PUT", "/v1/drain")[0] == 200
    elif operation == "delete":
        node.commit_changes([{"op": "delete", "id": instance_id}])
    else:
        state = {"stop": "stopped", "start": "running"}[operation]
        node.commit_changes([make_upsert(instance_id, "web", state, address="127.0.0.3:8080")])


def get_versions(nodes):
    return {(node.name, key): row["version"] for node in nodes for key, row in node.get_rows().items()}


with BridgedFleet(3) as fleet:
    peers = list(fleet.nodes)
    guest = Guest(fleet, "vm", "nrt")
    fleet.nodes.append(guest)
    guest.start(peers)
    wait_until(guest.is_ready, 90, "the guest's agent is ready")
    guest.commit_changes([make_upsert(f"web-{number}", "web") for number in (1, 2, 3)])
    time.sleep(4)
    guest.save_snapshot()
    time.sleep(6)
    apply_operation(guest, "web-1")
    for index in range(20 if "--more-writes" in sys.argv else 0):
        guest.commit_changes([make_upsert(f"job-{index}", "job")])
    fleet.wait_for_equal_digests(10)
    time.sleep(3)
    earlier_versions = get_versions(peers)
    guest.load_snapshot()
    time.sleep(10 if IS_CONTROL else 0.3)
    apply_operation(guest, "web-2")
    time.sleep(20)
    if "drain" in OPERATIONS.values():
        if any(ids != [] for ids in get_answers(fleet.nodes, "web").values()):
            report_result(True, f"fresh routes of the drained guest: {get_answers(fleet.nodes, 'web')}")
        assert guest.send_request("DELETE", "/v1/drain")[0] == 200
        time.sleep(5)
    required_ids = {"web-3", *(key for key, operation in OPERATIONS.items() if operation == "drain")}
    allowed_ids = required_ids | {key for key, operation in OPERATIONS.items() if operation == "start"}
    answers = get_answers(fleet.nodes, "web")
    is_correct = all(ids is not None and required_ids <= set(ids) <= allowed_ids for ids in answers.values())
    digest_count = len({node.get_json("/v1/status")["digest"] for node in fleet.nodes})
    decreases = [key for key, version in get_versions(peers).items() if version < earlier_versions.get(key, 0)]
    report_result(
        not is_correct or digest_count > 1 or bool(decreases),
        f"fresh routes: {answers}; {digest_count} different digests; decreased versions: {decreases}",
    )
