"""After a server has lost changes that a follower has seen, the follower never routes the rows that are written again.

Promise (docs/followers.md): a follower has its upstream's routes. If the upstream lacks changes that the follower has
shown, their owner is masked "until the upstream has them or for 6 s more". (docs/guarantees.md P6): a stop holds only
"until the owner writes it again", an empty answer is fresh only if no live server has a routable instance, and steps of
the wall clock have no effect.
Trigger: the only server of a fleet loses its disk, and is restored from a backup as in
docs/runbook.md#backup-and-restore. It boots with its wall clock 10 minutes behind. The orchestrator then replaces all
rows, as step 2 of "Lost disk" says. With --fleet, one of three servers is cut off from its peers but not from its
follower, takes writes, and then starts with an empty disk and that clock.
Expected: within 10 s the follower has the acknowledged rows.
Got: the new rows have lower versions than the lost ones, so the follower hides them without a time limit and without a
warning. One app has a fresh empty answer, one a stale empty one, and one lacks an instance in a fresh answer. Neither
repeating the write nor restarting the follower helps.
--control leaves the clock correct.
"""

# case: fixed K1042
# case: fixed K1042 -- --fleet

import json
import sys
import time

from disks import create_backup, replace_disk
from followers import Follower
from harness import IS_CONTROL, Fleet, Node, make_upsert, report_result, wait_until
from lifecycle import make_clock_prefix
from network_clients import query_dns
from polling import is_true_within

HAS_PEERS = "--fleet" in sys.argv
APPS = ("web", "api", "db")
ROWS = [make_upsert(row_id, row_id.split("-")[0]) for row_id in ("web-1", "api-1", "db-1", "db-2")]


def get_answers(node: Node) -> dict[str, str]:
    bodies = {app: node.get_json(f"/v1/routes/{app}?stale=true") for app in APPS}
    return {
        app: ("stale " if body.get("stale") else "fresh ") + json.dumps(sorted(row["id"] for row in body["routes"]))
        for app, body in bodies.items()
    }


def replace_rows() -> None:
    instances = [{key: value for key, value in row.items() if key != "op"} for row in ROWS]
    status, body = owner.send_request("PUT", "/v1/instances", {"instances": instances})
    assert status == 200, f"the replacement returned {status}: {body!r}"


with Fleet(3 if HAS_PEERS else 1) as fleet:
    owner = fleet.nodes[0]
    replace_rows()
    fleet.wait_for_equal_digests(10)
    follower = Follower(fleet, 0, [owner])
    backup = None if HAS_PEERS else create_backup(owner)
    if HAS_PEERS:
        fleet.cut_network([owner])
    for index in range(30):
        owner.commit_changes([make_upsert("job-1", "job", weight=index + 1)])
    owner.commit_changes([make_upsert("api-1", "api", weight=7), make_upsert("db-1", "db", weight=7)])
    owner.commit_changes([make_upsert("web-1", "web", "stopped")])
    wait_until(lambda: follower.get_route_ids("web") == [], 5, "the follower shows the stop")

    replace_disk(owner, backup)
    owner.simulate_reboot()
    owner.command_prefix += make_clock_prefix(0 if IS_CONTROL else -600)
    fleet.heal_network()
    owner.start(bootstrap=not HAS_PEERS)
    wait_until(owner.is_ready, 40, "the restored agent is ready")
    replace_rows()
    expected = {"web": 'fresh ["web-1"]', "api": 'fresh ["api-1"]', "db": 'fresh ["db-1", "db-2"]'}
    fleet.wait_for_all(lambda node: get_answers(node) == expected, 20, "all agents route the rows")

    if is_true_within(lambda: get_answers(follower) == expected, 25):
        report_result(False, f"the follower has {expected}")
    answers, status = get_answers(follower), follower.get_json("/v1/status")
    replace_rows()
    follower.kill()
    follower.launch([owner])
    time.sleep(12)
    report_result(
        True,
        f"25 s after the write, all agents have {expected}, and the follower {answers}; its status has "
        f"{ {key: status[key] for key in ('fresh', 'masked_count', 'warnings')} }. After a second write and a restart: "
        f"{get_answers(follower)}, and DNS (code, is_stale, records) for web is {query_dns(follower, 'web')}",
    )
