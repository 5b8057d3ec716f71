"""A follower routes a stopped instance again, or an older version, after a fault of its upstream.

Promise (docs/followers.md): no version goes backward and no stop is undone. While one upstream is healthy the answers
stay fresh, and without any they are stale within 5 s.
Trigger: an owner starts, rewrites and stops instances, and never reuses an id. A follower has two upstreams, and the
script's argument names the fault.
Expected: each recorded answer keeps the promises, and the follower ends with the owner's routes.
"""

# case: fixed timed -- kill
# case: fixed timed -- pause
# case: fixed timed -- isolate
# case: fixed -- lag
# case: fixed -- lag-restart
# case: fixed -- reboot
# case: fixed -- cut

import itertools
import json
import sys
import threading
import time
from typing import NamedTuple

from followers import Follower
from harness import API_PORT, REQUEST_ERRORS, Fleet, Node, make_upsert, report_result, run_nft, wait_until
from network_clients import decode_serial, query_dns
from polling import is_true_within

LIVE_ROW_COUNT, STALE_SECONDS = 50, 5
ROUTES_PATH = "/v1/routes/web?limit=1000&stale=true"


class Answer(NamedTuple):
    start_time: float
    is_stale: bool
    versions: dict[str, int]


answers: list[Answer] = []
problems: list[str] = []
is_done = threading.Event()


def fetch_answer(node: Node) -> Answer:
    start_time, body = time.monotonic(), json.loads(node.send_request("GET", ROUTES_PATH)[1])
    return Answer(start_time, body.get("stale", False), {route["id"]: route["version"] for route in body["routes"]})


def write_rows() -> None:
    for index in itertools.count(LIVE_ROW_COUNT):
        ended_id = f"i{index - LIVE_ROW_COUNT}"
        end = make_upsert(ended_id, "web", "stopped") if index % 2 else {"op": "delete", "id": ended_id}
        owner.commit_changes([make_upsert(f"i{index}", "web"), make_upsert(f"i{index - 9}", "web", weight=2), end])
        if is_done.wait(0.003):
            return


def record_answers() -> None:
    while not is_done.wait(0.003):
        try:
            answers.append(fetch_answer(follower))
        except REQUEST_ERRORS as error:
            problems.extend([] if fault == "lag-restart" else [f"a lookup has failed: {error!r}"])


def check_answers() -> None:
    versions: dict[str, int] = {}
    ended_ids: set[str] = set()
    # An answer without the steady row hides the whole owner, and so shows no stop.
    for answer in (answer for answer in answers if "steady" in answer.versions):
        problems.extend(f"{row_id} is routed after its stop" for row_id in ended_ids & answer.versions.keys())
        problems.extend(f"{key} went backward" for key, old in versions.items() if answer.versions.get(key, old) < old)
        ended_ids |= versions.keys() - answer.versions.keys()
        versions = answer.versions
    if len(ended_ids) < 2 * LIVE_ROW_COUNT:
        raise RuntimeError(f"the follower has shown only {len(ended_ids)} stops")
    if fault in ("kill", "pause", "isolate"):
        bad_count = sum(answer.is_stale or "steady" not in answer.versions for answer in answers)
        problems.extend([f"{bad_count} answers are stale or lack the owner"] if bad_count else [])


def wait_for_upstream(node: Node) -> None:
    if not is_true_within(lambda: follower.is_following(node), 30):
        report_result(True, f"the follower does not use {node.name}: {follower.get_json('/v1/status')}")


def wait_for_progress(node: Node) -> None:
    version = max(fetch_answer(owner).versions.values())
    if not is_true_within(lambda: max(fetch_answer(node).versions.values(), default=0) > version + 600, 60):
        report_result(True, f"{node.name} gets no changes: {node.get_json('/v1/status')}")


fault = sys.argv[1]
with Fleet(5, ["syd", "nrt", "nrt", "syd", "iad"]) as fleet:
    owner, first, second = fleet.nodes[:3]
    owner.commit_changes([make_upsert("steady", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["steady"], 30)
    follower = Follower(fleet, 0, [first, second])
    if not follower.is_following(first):
        first, second = second, first
    threads = [threading.Thread(target=target, daemon=True) for target in (write_rows, record_answers)]
    for thread in threads:
        thread.start()
    wait_for_progress(follower)

    if fault in ("kill", "pause", "isolate"):
        {"kill": first.kill, "pause": first.pause, "isolate": lambda: fleet.cut_network([first])}[fault]()
        wait_for_upstream(second)
        time.sleep(STALE_SECONDS)
    elif fault in ("lag", "lag-restart"):
        fleet.cut_network([second])
        wait_for_progress(follower)
        if fault == "lag":
            first.kill()
        else:
            follower.kill()
            follower.launch([second])
        wait_for_upstream(second)
        if not is_true_within(lambda: follower.get_json("/v1/status")["masked_count"] or answers[-1].is_stale, 30):
            problems.append("the answers stay fresh on an upstream that gets no changes")
        fleet.heal_network()
    elif fault == "reboot":
        second.kill()
        first.simulate_reboot()
        first.start()
        wait_until(first.is_ready, 60, "the upstream is ready")
        wait_for_progress(follower)
        first.kill()
        first.start()
    elif fault == "cut":
        run_nft(f"add rule ip faults input ip saddr {{ {first.ip}, {second.ip} }} tcp sport {API_PORT} drop")
        stale_time = time.monotonic() + STALE_SECONDS
        wait_until(lambda: answers[-1].start_time > stale_time + 0.5, 30)
        late_answers = [answer for answer in answers if answer.start_time > stale_time + 0.05]
        if not all(answer.is_stale and "steady" in answer.versions for answer in late_answers):
            problems.append("5 s after the cut, an answer is fresh or lacks the last known routes")
        fleet.heal_network()
    wait_for_progress(follower)

    is_done.set()
    for thread in threads:
        thread.join()
    if not is_true_within(lambda: fetch_answer(follower)[1:] == (False, fetch_answer(owner).versions), 30):
        problems.append("the follower does not end with the owner's routes")
    if set(query_dns(follower, "web")[2]) != {decode_serial("127.0.0.2:8080")}:
        problems.append("DNS does not have the routes")
    check_answers()
    stale_count = sum(answer.is_stale for answer in answers)
    report_result(
        bool(problems), f"{len(answers)} answers, {stale_count} stale; {len(problems)} problems: {problems[:3]}"
    )
