"""A server that returns with an old disk in another region makes its peers delete the only copies of its rows.

Promise (P1, P2, P6, docs/guarantees.md, docs/storage.md): after an old or empty disk the owner recovers what its peers
hold; no version goes backward; a server that has shown a stop never routes to the instance; a data directory needs no
backup while the fleet is up.

Trigger: n1 acknowledges the stop of web-1 and the start of web-2, and n0 and n2 show both. n1 then starts from an
earlier copy of its data directory, with region "iad" instead of "syd", and reaches no peer until it is ready (10 s).
Its peers run throughout, and its own table is left in place.
Expected: every server routes to web-2 only. An agent that refuses the new region is accepted too.
Got: every server routes to the stopped web-1 with a lower version, and web-2 is gone for good.
--control keeps the region.
"""

# case: fixed K4

import shutil
import signal
import sys
import time

from harness import Fleet, make_upsert, report_result, wait_until
from library_client import Table

with Fleet(3) as fleet:
    owner, backup_directory = fleet.nodes[1], fleet.directory / "backup"
    owner.commit_changes([make_upsert("web-1", "web")])
    shutil.copytree(owner.data_directory, backup_directory)
    owner.commit_changes([make_upsert("web-1", "web", "stopped"), make_upsert("web-2", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-2"], 10, "the second write is visible")

    def describe_rows() -> dict[str, tuple[str, int]]:
        return {key[1]: (row["state"], row["version"]) for key, row in fleet.nodes[0].get_rows("app=web").items()}

    print("n0 before:", describe_rows())
    time.sleep(2)
    owner.kill(signal.SIGTERM)
    shutil.rmtree(owner.data_directory)
    shutil.copytree(backup_directory, owner.data_directory)
    if "--control" not in sys.argv:
        owner.region = "iad"
    fleet.cut_network([owner])
    owner.start()
    wait_until(
        lambda: not owner.is_running() or owner.get_json("/v1/status")["ready"], 40, "the owner is ready or has exited"
    )
    if not owner.is_running():
        report_result("web-2" not in describe_rows(), "the agent refuses the new region")
    fleet.heal_network()
    fleet.wait_for_equal_digests(60)
    time.sleep(12)
    print("n0 after: ", describe_rows())
    routes = {
        node.name: [route.id.decode() for route in Table(node.table_path).list_routes("web")[1]] for node in fleet.nodes
    }
    report_result(any(ids != ["web-2"] for ids in routes.values()), f"routes 12 s after the tables converged: {routes}")
