"""After a reboot, listings show a write from a lost disk instead of the acknowledged write that has replaced it.

Promise: P1; docs/guarantees.md, "Steps of the wall clock have no effect".
Trigger: only one peer has the last writes of web-1. While it is cut off, the owner starts on an empty disk, in a new boot
and with its clock a day behind, and writes another address. After the heal that address is routed. The owner reboots.
Expected: every listing has that address, unroutable.
Got: they have the address from before the disk loss. Neither is routed.
--control keeps the clock.
"""

# case: fixed K860

from disks import replace_disk
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from lifecycle import make_clock_prefix, wait_for_writes

LOST_ADDRESS, NEWER_ADDRESS = "127.0.0.3:8080", "127.0.0.4:8080"


def wait_for_row(is_routable: bool) -> set[str]:
    """Return the addresses that the nodes list for web-1, once their rows are equal."""
    fleet.wait_for_all(lambda node: node.is_ready(), 60, "all nodes are ready")
    fleet.wait_for_equal_digests(60)
    fleet.wait_for_all(lambda node: (node.get_rows() or {}).get(key, {}).get("routable") == is_routable, 60)
    return {node.get_rows()[key]["address"] for node in fleet.nodes}


with Fleet(5) as fleet:
    owner, holder = fleet.nodes[3:]
    key = owner.name, "web-1"
    owner.commit_changes([make_upsert("web-1", "web")])
    wait_for_row(is_routable=True)
    fleet.cut_network([owner, holder])
    for weight in range(1, 21):
        version = owner.commit_changes([make_upsert("web-1", "web", address=LOST_ADDRESS, weight=weight)])
    wait_until(
        lambda: (holder.get_rows() or {}).get(key, {}).get("version") == version, 30, "the holder has the writes"
    )
    owner.simulate_reboot()
    holder.pause()
    fleet.heal_network()
    fleet.cut_network([holder])
    holder.resume()
    replace_disk(owner, None)
    owner.command_prefix += make_clock_prefix(0 if IS_CONTROL else -86400)
    owner.start()
    wait_for_writes(owner, 90)
    owner.commit_changes([make_upsert("web-1", "web", address=NEWER_ADDRESS)])
    fleet.heal_network()
    if (addresses := wait_for_row(is_routable=True)) != {NEWER_ADDRESS}:
        raise RuntimeError(f"before the reboot the nodes list {addresses}, expected {NEWER_ADDRESS}")
    owner.simulate_reboot()
    owner.start()
    addresses = wait_for_row(is_routable=False)
    report_result(addresses != {NEWER_ADDRESS}, f"after the reboot the nodes list {addresses}")
