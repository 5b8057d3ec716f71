"""A damaged or foreign checkpoint prevents a start, or its rows are routed.

Promise: docs/storage.md, "Checkpoint".
Trigger: a node reboots with a checkpoint from before a stop, which is intact, truncated, random or another node's.
Expected: it becomes ready each time, never gives the stopped instance, and replaces the files.
--control leaves the files as they are.
"""

# case: fixed K27

import os
import signal

from harness import IS_CONTROL, Fleet, Node, make_upsert, report_result, wait_until


def read_checkpoint(node: Node) -> bytes:
    node.kill(signal.SIGTERM)
    content = b"".join(path.read_bytes() for path in sorted(node.data_directory.glob("checkpoint.*")))
    node.start()
    wait_until(node.is_ready, 30, "the restart")
    assert content, "the node has no checkpoint"
    return content


with Fleet(3) as fleet:
    owner, other, observer = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web"), make_upsert("web-2", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") in (["web-1", "web-2"], ["web-2", "web-1"]), 10)
    outdated, foreign = read_checkpoint(observer), read_checkpoint(other)
    owner.commit_changes([make_upsert("web-1", "web", "stopped")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-2"], 10)
    answers = []

    def is_routing() -> bool:
        answers.append(observer.send_request("GET", "/v1/routes/web")[1])
        return observer.get_route_ids("web") == ["web-2"]

    for content in [outdated, outdated[: len(outdated) // 2], os.urandom(100_000), foreign]:
        observer.simulate_reboot()
        planted_path = observer.data_directory / "checkpoint.1"
        if not IS_CONTROL:
            for path in observer.data_directory.glob("checkpoint.*"):
                path.unlink()
            planted_path.write_bytes(content)
        observer.start()
        wait_until(is_routing, 30, "the routes")
        wait_until(lambda path=planted_path: not path.exists(), 10, "the replacement of the checkpoint")
    report_result(any(b"web-1" in answer for answer in answers), f"the distinct answers: {set(answers)}")
