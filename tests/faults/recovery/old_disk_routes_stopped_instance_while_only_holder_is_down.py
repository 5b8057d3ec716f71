"""K13, reduced from seed 91006: an owner starts from a backup and reaches most of the fleet, but not the only holder of a stop.

--control starts the holder before the owner.
"""

# case: fixed K13

import shutil
import sys
import time

from harness import Fleet, make_upsert, report_result, wait_until

with Fleet(5, ["nrt", "syd"]) as fleet:
    owner, holder = fleet.nodes[1], fleet.nodes[3]
    owner.commit_changes([make_upsert("a", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["a"], 10)
    backup_directory = shutil.copytree(owner.data_directory, fleet.directory / "backup")
    fleet.cut_network([owner, holder])
    owner.commit_changes([make_upsert("a", "web", "stopped")])
    wait_until(lambda: holder.get_rows("id=a")[owner.name, "a"]["state"] == "stopped", 10)
    owner.kill()
    holder.kill()
    owner.table_path.unlink()
    shutil.rmtree(owner.data_directory)
    shutil.copytree(backup_directory, owner.data_directory)
    time.sleep(10)
    fleet.heal_network()
    if "--control" in sys.argv:
        holder.start()
        wait_until(holder.is_ready, 30)
    owner.start()
    wait_until(owner.is_ready, 40)
    route_ids = owner.get_route_ids("web")
    report_result(bool(route_ids), f"the owner's fresh routes after its start are {route_ids}")
