"""A restarted agent takes a death from before its restart as proof of a reboot, and denies a running instance.

Promises: G2; README.md (K163: only the peer that returns with the outdated record can give fresh empty answers).
Trigger: K163. An owner starts once with its clock ahead, seen by one peer only, then reboots with the correct clock and
writes web-1. The observer counts it as dead during a cut, and its agent ends. After the heal the owner pauses for under 4 s.
The observer starts with its table and counts it as alive again, and only then that peer returns.
Expected: the observer, which holds the owner's current epoch, routes to web-1 or gives stale answers.
--control omits the observer's cut, so that it has seen no death.
"""

# case: fixed K483

import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import is_dead
from lifecycle import make_clock_prefix
from partitions import isolate_holder
from polling import sample_values


def count_links(node, member):
    members = node.get_json("/v1/members")["members"]
    return next(entry["link_count"] for entry in members if entry["node"] == member.name)


with Fleet(5) as fleet:
    observer, seed, _, witness, owner = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(10)
    owner.simulate_reboot()
    fleet.cut_network([owner, witness])
    owner.command_prefix += make_clock_prefix(3600)
    # Without its contacts the disk looks restored.
    (owner.data_directory / "members.json").unlink()
    wait_until(lambda: is_dead(witness, owner), 20, "the predecessor's death")
    owner.start([witness])
    wait_until(lambda: not is_dead(witness, owner), 20, "the end of the name check")
    # A start beside one ready peer then waits 3 s for a majority.
    time.sleep(1)
    assert not owner.is_ready()
    owner.simulate_reboot()
    isolate_holder(fleet, witness)
    owner.start([observer])
    wait_until(owner.is_ready, 40)
    owner.commit_changes([make_upsert("web-1", "web")])
    wait_until(lambda: observer.get_route_ids("web") == ["web-1"], 20)
    time.sleep(2)
    if not IS_CONTROL:
        fleet.cut_network([observer, seed])
        wait_until(lambda: is_dead(observer, owner) and observer.get_route_ids("web") == [], 20, "the death")
        time.sleep(1)
    observer.kill()
    isolate_holder(fleet, witness)
    time.sleep(6)
    assert seed.get_route_ids("web") == ["web-1"]
    current_link_count = count_links(seed, owner)

    owner.pause()
    observer.start([seed])
    wait_until(lambda: not is_dead(observer, owner), 2, "the observer counts the owner as alive")
    fleet.heal_network()
    answers = sample_values(lambda: (observer.get_route_ids("web"), seed.get_route_ids("web")), 3.7, 0.005)
    is_owner_dead = is_dead(observer, owner)
    link_counts = [count_links(node, owner) for node in (observer, seed)]
    owner.resume()
    # The outdated record has only the link to the witness.
    assert max(link_counts) <= 1 < current_link_count, f"the outdated record has not spread: {link_counts}, {answers}"
report_result(
    any(routes == [] for _, (routes, _) in answers),
    f"answers of the observer and its seed by second of the start (None is stale): {answers}; "
    f"the observer counts the owner as dead: {is_owner_dead}",
)
