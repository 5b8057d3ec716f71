"""A server whose own rows exceed its table's file system does not start, so it cannot delete them.

Promise (docs/storage.md): a server whose own rows do not fit still starts, and can delete them.
Trigger: the server holds 20,000 rows with hosts, and reboots. Another file then takes all but 3 MiB of the file system.
Expected: it becomes ready, accepts the deletes, and then routes and resolves the row that remains.
--control leaves out the other file.
"""

# case: fixed U10

from disks import mount_table_file_system
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from polling import is_true_within
from workloads import send_changes

ROW_COUNT = 20_000

fleet = Fleet(2)
owner, peer = fleet.nodes
mount_table_file_system(owner, "32m")
with fleet:
    owner.commit_changes(
        [
            make_upsert(f"vm-{index}", f"app-{index}", hosts=[f"c{index}.test"], metadata={"text": f"{index:0200}"})
            for index in range(ROW_COUNT)
        ]
    )
    fleet.wait_for_equal_digests(30)
    owner.kill()
    owner.simulate_reboot()
    owner.table_path.with_name("filler").write_bytes(bytes(0 if IS_CONTROL else 29 << 20))
    owner.start()
    wait_until(lambda: not owner.is_running() or owner.is_ready(), 60, "the owner is ready or exits")
    if not owner.is_running():
        report_result(True, f"the owner has exited: {owner.log_path.read_text().splitlines()[-1]}")
    deletes = [{"op": "delete", "id": f"vm-{index}"} for index in range(1, ROW_COUNT)]
    owner.commit_changes(deletes)
    # A reboot unroutes a row until it is written again.
    wait_until(lambda: send_changes(owner, [make_upsert("vm-0", "app-0", hosts=["c0.test"])])[0] == 200, 30)

    def list_answers() -> list[tuple[list[str] | None, int, int]]:
        return [
            (
                node.get_route_ids("app-0"),
                *(node.send_request("GET", f"/v1/hosts/c{index}.test")[0] for index in (0, 1)),
            )
            for node in fleet.nodes
        ]

    has_recovered = is_true_within(lambda: list_answers() == [(["vm-0"], 200, 404)] * 2, 30)
    report_result(not has_recovered, f"routes and the statuses of a kept and a deleted host: {list_answers()}")
