"""After a reboot, a server resolves a domain by a row of its checkpoint whose delete it has shown.

Promise: P2; docs/storage.md (Checkpoint): a start neither routes nor lists those rows until their owner has answered.
Trigger: an owner deletes the only row that lists a domain, and all servers show that. All lose power before their
checkpoints have the delete, and the owner stays down.
Expected: the domain does not resolve.
Got: it resolves to the row's app in a fresh answer.
--control deletes the checkpoints.
"""

# case: fixed K843

import time

from harness import IS_CONTROL, Fleet, Node, make_upsert, report_result
from lifecycle import start_nodes


def resolve_host(node: Node) -> tuple[int, bytes]:
    return node.send_request("GET", "/v1/hosts/shop.example.com")


with Fleet(3) as fleet:
    owner, *survivors = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web", hosts=["shop.example.com"])])
    fleet.wait_for_all(lambda node: resolve_host(node)[0] == 200, 10, "the domain resolves")
    time.sleep(3)
    # These copies stand for a power loss within a second of the delete.
    checkpoints = {path: path.read_bytes() for node in survivors for path in node.data_directory.glob("checkpoint.*")}
    owner.commit_changes([{"op": "delete", "id": "web-1"}])
    fleet.wait_for_all(lambda node: resolve_host(node)[0] == 404, 10, "the delete is shown")
    for node in fleet.nodes:
        node.simulate_reboot()
    for path in [path for node in survivors for path in node.data_directory.glob("checkpoint.*")]:
        path.unlink()
    if not IS_CONTROL:
        for path, content in checkpoints.items():
            path.write_bytes(content)
    start_nodes(*survivors)
    time.sleep(10)
    answers = [resolve_host(node) for node in survivors]
    report_result(any(status == 200 for status, _ in answers), f"12 s after their starts the servers answer {answers}")
