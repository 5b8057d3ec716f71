"""Random deploys and faults under traffic through every example proxy, with a check of which backend got each request.

Usage: connectors_random_faults.py SEED SECONDS [PROXY...]

The reference is the local agent's HTTP answer, sampled every 20 ms. A response is a violation if, during the MAX_DELAY_S before
it, the agent was fresh throughout and: its backend was never a route ("not_a_route"); its backend was never in the nearest
region ("not_nearest"); or it failed although the app always had a route ("failed"). Requests near a refusal are checked only for
"not_a_route".
"""

import bisect
import collections
import contextlib
import json
import random
import signal
import sys
import threading
import time

from connectors_support import (
    APP,
    SocketUnit,
    create_fleet,
    get_address,
    record_grpc_load,
    record_load,
    send_grpc_call,
    start_backend,
    start_grpc_client,
    start_proxy,
)
from harness import REQUEST_ERRORS, make_upsert, report_result, run_nft, wait_until

MAX_DELAY_S = {"haproxy": 1.4, "nginx": 2.3, "caddy": 1.4, "envoy": 1.4, "grpc": 1.4}
# Longer than the sampling interval, so that the reference has every state that a proxy can see.
MIN_STATE_DURATION_S = 0.15
generator, duration_s = random.Random(int(sys.argv[1])), float(sys.argv[2])
proxy_names = sys.argv[3:] or list(MAX_DELAY_S)
ADDRESSES = [get_address(index) for index in range(20)] + [f"[::1]:{9001 + index}" for index in range(10)]
fleet = create_fleet(["nrt", "nrt", "nrt", "syd", "syd", "iad", "fra"])
observer, *owners = fleet.nodes
socket_unit = SocketUnit(observer)
instances, samples, events, refusal_times = {}, [], [], []


def sample_routes():
    while True:
        try:
            answer = json.loads(observer.send_request("GET", f"/v1/routes/{APP}?limit=64", timeout_s=0.5)[1])
            routes = {route["address"]: route["region"] for route in answer["routes"]} if "routes" in answer else None
        except REQUEST_ERRORS:
            routes = None
        samples.append((time.monotonic(), routes))
        time.sleep(0.02)


def write_instance(index, state):
    change = make_upsert(
        f"i{index}",
        "other" if state == "moved" else APP,
        "running" if state == "moved" else state,
        address=ADDRESSES[index],
        weight=generator.choice([100, 100, 100, 10, 1000]),
    )
    body = {"changes": [{"op": "delete", "id": f"i{index}"} if state == "deleted" else change]}
    wait_until(
        lambda: instances[index].send_request("POST", "/v1/transactions", body)[0] == 200, 40, "the write succeeds"
    )
    time.sleep(MIN_STATE_DURATION_S)


def start_instance():
    index = generator.choice([index for index in range(len(ADDRESSES)) if index not in instances])
    instances[index] = generator.choice(owners)
    write_instance(index, "running")


def stop_instance(min_remaining_count=2):
    if len(instances) > min_remaining_count:
        index = generator.choice(sorted(instances))
        write_instance(index, generator.choice(["stopped", "draining", "deleted", "moved"]))
        del instances[index]


def scale_to_zero():
    while instances:
        stop_instance(min_remaining_count=0)
    time.sleep(generator.uniform(0, 3))
    start_instance()
    start_instance()


def drain_owner():
    owner = generator.choice(list(instances.values()) or owners)
    owner.send_request("PUT", "/v1/drain")
    time.sleep(generator.uniform(0, 3))
    wait_until(lambda: owner.send_request("DELETE", "/v1/drain")[0] == 200, 40, "the undrain succeeds")


def kill_owner():
    owner = generator.choice(list(instances.values()) or owners)
    owner.kill()
    time.sleep(generator.choice([0.5, 10]))
    owner.start()


def move_owner_to_region():
    owner = generator.choice(list(instances.values()) or owners)
    owner.kill(signal.SIGTERM)
    owner.region = generator.choice(["nrt", "syd", "iad", "fra"])
    owner.start()


def mute_owner():
    owner = generator.choice(list(instances.values()) or owners)
    observer.run_cli("mute", owner.name, check=True)
    time.sleep(generator.uniform(0.2, 3))
    observer.run_cli("unmute", owner.name, check=True)


def restart_observer():
    observer.kill(generator.choice([signal.SIGKILL, signal.SIGTERM]))
    stop_instance()
    time.sleep(0.5)
    observer.start()
    wait_until(observer.is_ready, 40, "the observer is ready")


def restart_observer_without_table():
    observer.kill()
    observer.table_path.unlink()
    restart_observer()


def delete_table():
    observer.table_path.unlink()
    wait_until(observer.table_path.exists, 10, "the table is created again")


def pause_observer():
    observer.pause()
    stop_instance()
    time.sleep(generator.choice([2, 7]))
    observer.resume()


def cut_observer():
    fleet.cut_network([observer])
    stop_instance()
    time.sleep(generator.choice([3, 9]))
    fleet.heal_network()


def refuse_connections():
    addresses = [ADDRESSES[index] for index in sorted(instances) if index < 20 and generator.random() < 0.7]
    for address in addresses:
        run_nft(f"add rule ip faults input ip daddr {address.split(':')[0]} tcp dport 9000 reject with tcp reset")
    refusal_times.append(time.monotonic())
    time.sleep(1)
    fleet.heal_network()


ACTIONS = {
    start_instance: 8,
    stop_instance: 4,
    scale_to_zero: 1.5,
    drain_owner: 2,
    kill_owner: 1,
    restart_observer: 1.5,
    restart_observer_without_table: 1,
    cut_observer: 0.5,
    refuse_connections: 1.5,
    delete_table: 1,
    pause_observer: 1,
    move_owner_to_region: 1,
    mute_owner: 1,
}


def classify_response(response, max_delay_s, sample_times):
    first_index = bisect.bisect(sample_times, response.start_time - max_delay_s) - 1
    window = [routes for _, routes in samples[max(first_index, 0) : bisect.bisect(sample_times, response.end_time) + 2]]
    if None in window:
        fresh_routes = next((routes for _, routes in reversed(samples[: first_index + 1]) if routes is not None), None)
        return "unchecked" if response.status == 200 or {} in [*window, fresh_routes] else "failed_while_stale"
    if response.status == 200 and not any(response.body in routes for routes in window):
        return "not_a_route"
    if any(-0.5 < response.end_time - refusal_time < 3.5 for refusal_time in refusal_times):
        return "unchecked"
    if response.status != 200:
        return "failed" if all(window) else "correct"
    is_nearest = any(routes and routes.get(response.body) == next(iter(routes.values())) for routes in window)
    return "correct" if is_nearest else "not_nearest"


with fleet:
    start_backend()
    start_instance()
    threading.Thread(target=sample_routes, daemon=True).start()
    with contextlib.ExitStack() as stack:
        records = {}
        for name in proxy_names:
            if name == "grpc":
                grpc_client = start_grpc_client()
                send_grpc_call(grpc_client)
                records[name] = stack.enter_context(record_grpc_load(grpc_client))
            else:
                start_proxy(fleet, name)
                records[name] = stack.enter_context(record_load(name, 1, 0.005))
        start_time = time.monotonic()
        events.append((0, "start"))
        while time.monotonic() - start_time < duration_s:
            action = generator.choices(list(ACTIONS), list(ACTIONS.values()))[0]
            events.append((time.monotonic(), action.__name__))
            action()
            time.sleep(generator.uniform(0.1, 2.5))
    sample_times, violation_count = [sample_time for sample_time, _ in samples], 0
    print(dict(collections.Counter(name for _, name in events)))
    for name, responses in records.items():
        groups = collections.defaultdict(list)
        for response in responses:
            verdict = classify_response(response, MAX_DELAY_S[name], sample_times)
            is_expected = verdict in ("correct", "unchecked")
            groups[verdict, None if is_expected else bisect.bisect(events, (response.end_time,))].append(response)
        for (verdict, event_index), group in groups.items():
            print(name, verdict, len(group))
            if event_index is not None:
                violation_count += len(group)
                print(
                    "   ",
                    [
                        (round(event_time - group[0].start_time, 2), event)
                        for event_time, event in events[max(event_index - 3, 1) : event_index]
                    ],
                    group[0].status,
                    repr(group[0].body[:150]),
                )
    report_result(violation_count > 0, f"{violation_count} violations")
