"""Network cuts that let an owner of a three-node fleet start beside a majority which lacks its latest writes."""

from harness import Fleet, Node, wait_until
from inspection import is_dead


def isolate_lagging_peer(fleet: Fleet, lagging_peer: Node) -> None:
    """Cut lagging_peer off with the current rows, and wait until the others count it as dead."""
    fleet.wait_for_equal_digests(20)
    fleet.cut_network([lagging_peer])
    for node in fleet.get_running_nodes():
        if node is not lagging_peer:
            wait_until(lambda node=node: is_dead(node, lagging_peer), 30, f"{lagging_peer.name} counts as dead")


def isolate_holder(fleet: Fleet, holder: Node) -> None:
    """Replace the current cut with one of holder, which passes on nothing in between."""
    holder.pause()
    fleet.heal_network()
    fleet.cut_network([holder])
    holder.resume()
