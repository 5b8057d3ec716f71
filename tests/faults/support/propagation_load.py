"""Load script and checker: measures propagation of starts and stops, and changes of healthy routes, under mild faults.

Usage: propagation_load.py [name=value ...]; OPTIONS lists the names. Paused or limited nodes are reported separately.
"""

import collections
import http.client
import json
import os
import random
import sys
import time

from delayed_network import DelayedNetwork
from harness import API_PORT, Fleet, make_upsert, report_result
from inspection import get_cpu_seconds, is_hub
from workloads import start_thread

OPTIONS = dict(
    nodes=12,
    regions=3,
    rate=1000,
    batch=1,
    size=30,
    seconds=25,
    delay=50,
    loss=0,
    step=0,
    jitter=0,
    pause=0,
    starve=0,
    run=2,
    limit=0,
    victims=1,
    cross=0,
    leaf=0,
    victims_may_be_stale=0,
)
OPTIONS.update((key, int(value)) for key, value in (argument.split("=") for argument in sys.argv[1:]))
o = type("Options", (), OPTIONS)
network = DelayedNetwork() if o.delay else None
sent, seen, flaps, excluded = {}, {}, [], collections.defaultdict(list)


def watch_app(node, app):
    connection = http.client.HTTPConnection(node.ip, API_PORT)
    connection.request("GET", f"/v1/watch?app={app}")
    try:
        for line in connection.getresponse():
            event = json.loads(line)
            if app == "probe" and event["type"] == "upsert":
                seen.setdefault((node.name, event["id"], event["state"]), time.monotonic())
            elif app == "canary" and (event.get("routable") is False or event.get("stale")):
                # A starved or limited node gets stops too late, and must mask their owners.
                if (o.starve or o.limit) and excluded.get(node) and event.get("status") == "alive":
                    continue
                if o.victims_may_be_stale and excluded.get(node) and event["type"] == "freshness":
                    continue
                flaps.append(
                    (
                        round(time.monotonic() - start, 1),
                        node.name,
                        event["type"],
                        event.get("node"),
                        event.get("status"),
                    )
                )
    except Exception:
        pass


def write_load(node):
    connection, due = http.client.HTTPConnection(node.ip, API_PORT), time.monotonic()
    while time.monotonic() < end:
        changes = [
            make_upsert(
                f"vm-{i}",
                f"app-{i}",
                random.choice(["running", "running", "stopped"]),
                metadata={"k": os.urandom(o.size).hex()},
            )
            for i in random.sample(range(2000), o.batch)
        ]
        connection.request("POST", "/v1/transactions", json.dumps({"changes": changes}).encode())
        connection.getresponse().read()
        due = max(due + o.batch * o.nodes / o.rate, time.monotonic() - 0.1)
        time.sleep(max(0, due - time.monotonic()))


def write_probes(node):
    index = 0
    while time.monotonic() < end - 2:
        for instance_id, state in ((f"{node.name}-r{index}", "running"), (f"{node.name}-s{index}", "stopped")):
            node.commit_changes([make_upsert(instance_id, "probe", state)])
            sent[instance_id, state] = node, time.monotonic()
            time.sleep(0.25)
        index += 1


def set_delays(delay_ms):
    for source in fleet.nodes:
        for target in fleet.nodes:
            if network and source.region != target.region:
                network.set_delay(source, target, delay_ms)


def sum_metric(name):
    return sum(
        float(line.split()[-1])
        for node in fleet.nodes
        for line in node.send_request("GET", "/metrics")[1].decode().splitlines()
        if name in line and line[0] != "#"
    )


fleet = Fleet(o.nodes, [f"r{index}" for index in range(o.regions)])
set_delays(o.delay)
with fleet:
    for node in fleet.nodes:
        node.commit_changes(
            [
                make_upsert("canary", "canary"),
                *(make_upsert(f"{node.name}-s{i}", "probe") for i in range(2 * o.seconds + 10)),
            ]
        )
    fleet.wait_for_equal_digests(30)
    time.sleep(5)
    hubs = [node for node in fleet.nodes if is_hub(node)]
    start = time.monotonic()
    end = start + o.seconds + 3
    for node in fleet.nodes:
        if o.rate and os.fork() == 0:
            try:
                write_load(node)
            finally:
                os._exit(0)
    for node in fleet.nodes:
        start_thread(watch_app, node, "probe")
        start_thread(watch_app, node, "canary")
    threads = [start_thread(write_probes, node) for node in fleet.nodes]
    time.sleep(3)
    set_delays(o.delay + o.step)
    for node in fleet.nodes if o.loss else []:
        fleet.drop_packets(
            [node],
            [n for n in fleet.nodes if not o.cross or n.region != node.region],
            f"numgen random mod 100 < {o.loss}",
        )
    victims = [node for node in fleet.nodes if node.region == "r0" and (node in hubs) != bool(o.leaf)][: o.victims]
    if o.starve or o.limit:
        for node in victims:
            excluded[node].append((0, 1e18))
    for node in victims if o.limit else []:
        fleet.drop_packets(fleet.nodes, [node], f"limit rate over {o.limit} kbytes/second")
    expected_cpu_s = {node: get_cpu_seconds(node) for node in victims}
    while time.monotonic() < end:
        if o.starve:
            [node.pause() for node in victims]
            time.sleep(o.starve / 1000)
            # On a busy machine a victim waits for a core during its step, which the next step makes up for.
            deficit_s = max(expected_cpu_s[node] - get_cpu_seconds(node) for node in victims)
            expected_cpu_s = {node: cpu_s + o.run / 1000 for node, cpu_s in expected_cpu_s.items()}
            [node.resume() for node in victims]
            time.sleep(o.run / 1000 + max(0, deficit_s))
        elif o.pause:
            time.sleep(3)
            region = random.choice(hubs).region
            paused = random.sample([node for node in hubs if node.region == region], min(o.victims, 2))
            [node.pause() for node in paused]
            now = time.monotonic()
            time.sleep(o.pause / 1000)
            [node.resume() for node in paused]
            for node in paused:
                excluded[node].append((now - 1, time.monotonic()))
        elif o.jitter:
            set_delays(o.delay + o.step + random.randrange(o.jitter))
            time.sleep(0.1)
        else:
            time.sleep(0.1)
    [thread.join() for thread in threads]
    convergence_s = fleet.wait_for_equal_digests(120)
    time.sleep(0.5)
    delays = collections.defaultdict(list)
    for (instance_id, state), (owner, sent_at) in sent.items():
        for node in fleet.nodes:
            is_excluded = any(a <= sent_at <= b for a, b in excluded[node] + excluded[owner])
            delays["victim" if is_excluded else "healthy", state].append(
                (
                    round(seen.get((node.name, instance_id, state), sent_at + 999) - sent_at, 2),
                    round(sent_at - start, 1),
                    owner.name,
                    node.name,
                )
            )
    print(
        sys.argv[1:],
        os.environ["ZROUTE_BIN_DIR"][-7:],
        "victims",
        [n.name for n in victims],
        "load",
        round(os.getloadavg()[0]),
        f"converged {convergence_s:.1f}",
        {name: sum_metric(name) for name in ("committed_changes", "congestion", "shed", "member_deaths")},
    )
    for key, values in sorted(delays.items()):
        values.sort()
        print(
            " ",
            key,
            "p50",
            values[len(values) // 2][0],
            "p99",
            values[len(values) * 99 // 100][0],
            "max",
            values[-1],
            "over 2 s:",
            sum(v[0] > 2 for v in values),
            "/",
            len(values),
        )
    report_result(
        bool(flaps) or any(v[len(v) * 99 // 100][0] > 2 for k, v in delays.items() if k[0] == "healthy"),
        f"{len(flaps)} route changes {flaps[:6]}",
    )
