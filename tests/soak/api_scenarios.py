"""Small scenarios on leases, checks, watches and listings. Usage: api_scenarios.py NAME, for a function check_NAME."""

import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time

from api_helpers import Instance, Mirror, get_verdict
from harness import REQUEST_ERRORS, Fleet, make_upsert, report_result, wait_until

TCP, HTTP = {"type": "tcp"}, {"type": "http", "path": "/"}


def start_loop(action, interval_s):
    is_finished = threading.Event()

    def run_loop():
        while not is_finished.is_set():
            with contextlib.suppress(*REQUEST_ERRORS, RuntimeError):
                action()
            time.sleep(interval_s)

    threading.Thread(target=run_loop, daemon=True).start()
    return is_finished


def record_upserts(node, app=None):
    events = []
    mirror = Mirror(
        node, app, on_event=lambda _, event: event["type"] in ("upsert", "member") and events.append(dict(event))
    )
    wait_until(lambda: mirror.is_synced, 60)
    events.clear()
    return events


@contextlib.contextmanager
def inject_sync_fault(node, fault):
    tracer = subprocess.Popen(
        [
            "strace",
            "-f",
            "-qq",
            "-o",
            "/dev/null",
            "-e",
            "trace=fsync,fdatasync",
            "-e",
            f"inject=fsync,fdatasync:{fault}",
            "-p",
            str(node.process.pid),
        ]
    )
    time.sleep(0.5)
    yield
    tracer.terminate()
    tracer.wait()


def restart_node(node, signal_number=signal.SIGKILL):
    node.kill(signal_number)
    node.start()
    wait_until(node.is_ready, 40)


def get_metric(node, name):
    return sum(
        float(line.split()[-1])
        for line in node.send_request("GET", "/metrics")[1].decode().splitlines()
        if line.startswith(name)
    )


def count_routable(node, app):
    return node.get_json(f"/v1/apps/{app}/explain?limit=1")["routable_count"]


def check_lease_across_restarts():
    with Fleet(2) as fleet:
        owner, peer = fleet.nodes
        owner.commit_changes([make_upsert("a", "web", ttl_seconds=5)])
        for _ in range(6):
            time.sleep(3)
            restart_node(owner)
        return peer.get_route_ids("web") != [], f"after 18 s and 6 restarts a lease of 5 s is {get_verdict(peer, 'a')}"


def check_leases_on_stalled_disk():
    with Fleet(2) as fleet:
        (owner, peer), instance = fleet.nodes, Instance("127.0.0.2", 9000)
        leased = [make_upsert(f"l{index}", "web", ttl_seconds=3) for index in range(20)]
        owner.commit_changes([*leased, make_upsert("c", "checked", address=instance.address, check=TCP)])
        start_loop(
            lambda: (
                owner.commit_changes(leased),
                owner.commit_changes([make_upsert("x", "other", weight=random.randint(1, 9999))]),
            ),
            1,
        )
        events, delays = record_upserts(peer, "web"), []
        for delay_us in (700_000, 6_000_000):
            wait_until(lambda: peer.get_route_ids("checked"), 30)
            with inject_sync_fault(owner, f"delay_enter={delay_us}"):
                time.sleep(2)
                instance.close()
                delays.append(round(wait_until(lambda: peer.get_route_ids("checked") == [], 20), 1))
                instance = Instance("127.0.0.2", 9000)
                time.sleep(12)
        owner.commit_changes([make_upsert("late", "late", ttl_seconds=2)])
        time.sleep(4)
        expired_count = sum(not event["routable"] for event in events)
        return (
            expired_count or max(delays) > 4 or get_verdict(peer, "late") != "expired",
            f"{expired_count} renewed leases expired; failed checks took {delays} s; a later lease is {get_verdict(peer, 'late')}",
        )


def check_expiry_on_failing_disk():
    with Fleet(2) as fleet:
        owner, peer = fleet.nodes
        owner.commit_changes([make_upsert("a", "web", ttl_seconds=2), make_upsert("b", "web", ttl_seconds=4)])
        with inject_sync_fault(owner, "error=EIO"):
            time.sleep(7)
            during = [get_verdict(peer, key) for key in "ab"]
        delay_s = wait_until(lambda: peer.get_route_ids("web") == [], 20)
        events = record_upserts(peer, "web")
        owner.kill()
        owner.table_path.unlink()
        restart_node(owner)
        time.sleep(2)
        has_returned = any(event["type"] == "upsert" and event["routable"] for event in events) or owner.get_route_ids(
            "web"
        )
        return (
            has_returned,
            f"during the fault {during}; all expired {delay_s:.1f} s after it; routed after a restart: {bool(has_returned)}",
        )


def check_mass_expiry():
    with Fleet(2) as fleet:
        owner, peer = fleet.nodes
        kept = json.dumps({"changes": [make_upsert(f"k{index}", "kept", ttl_seconds=6) for index in range(40_000)]})
        owner.send_request("POST", "/v1/transactions", kept)
        start_loop(lambda: owner.send_request("POST", "/v1/transactions", kept), 2)
        time.sleep(1)
        events = record_upserts(peer, "kept")
        owner.commit_changes([make_upsert(f"l{index}", "web", ttl_seconds=5) for index in range(150_000)])
        time.sleep(4)
        early_count = count_routable(peer, "web")
        delay_s = 4 + wait_until(lambda: peer.get_route_ids("web") == [], 60)
        time.sleep(8)
        return (
            early_count != 150_000 or delay_s > 10 or any(not event["routable"] for event in events),
            f"{early_count} leases of 5 s were routed at 4 s and none at {delay_s:.1f} s; {len(events)} changes of 40,000 renewed rows",
        )


def check_verdicts_across_restarts_and_rewrites():
    with Fleet(3) as fleet:
        (owner, peer, _), instance = fleet.nodes, Instance("127.0.0.2", 9000)
        owner.commit_changes([make_upsert("bad-expired", "web", ttl_seconds=1)])

        def write_rows():
            fields = {
                "weight": random.randint(1, 2),
                "check": random.choice([TCP, HTTP, {**TCP, "interval_seconds": 2}]),
                "ttl_seconds": 3,
            }
            owner.commit_changes(
                [
                    make_upsert("good", "web", address=instance.address, **fields),
                    make_upsert("bad-closed", "web", **fields),
                    make_upsert(
                        f"bad-new-{random.randrange(50)}", "web", random.choice(["running", "stopped"]), **fields
                    ),
                ]
            )

        start_loop(write_rows, 0.05)
        time.sleep(2.5)
        events = record_upserts(peer, "web")
        for index in range(10):
            restart_node(owner, [signal.SIGKILL, signal.SIGTERM][index % 2])
            time.sleep(1.5)
        wrong = [event for event in events if event["routable"] == event.get("id", "").startswith("bad")]
        instance.close()
        delay_s = wait_until(lambda: peer.get_route_ids("web") == [], 20)
        return (
            wrong or delay_s > 4,
            f"{len(wrong)} wrong of {len(events)} events in 10 restarts {wrong[:1]}; a later crash took {delay_s:.1f} s",
        )


def check_reboots():
    with Fleet(3) as fleet:
        (owner, peer, _), instance, results = fleet.nodes, Instance("127.0.0.2", 9000), []
        mirror = Mirror(peer, "web")
        for index in range(5):
            owner.simulate_reboot()
            if index % 2:
                shutil.rmtree(owner.data_directory)
            restart_node(owner)
            rows = [
                make_upsert(f"{kind}{index}", "web", address=instance.address, **fields)
                for kind, fields in (("c", {"check": TCP}), ("l", {"ttl_seconds": 60}), ("p", {}))
            ]
            owner.commit_changes(rows)
            time.sleep(2.5)
            answers = [node.get_route_ids("web") for node in fleet.nodes] + [
                [row["id"] for row in mirror.list_routes("web")]
            ]
            results.append(all(sorted(answer) == [row["id"] for row in rows] for answer in answers))
        return not all(results), f"only the rows of the last boot were routed: {results}"


def check_descriptors():
    with Fleet(1) as fleet:
        node, hanging, healthy = fleet.nodes[0], Instance("127.0.0.2", 9000), Instance("127.0.0.2", 9001)
        hanging.delay_s = 3
        before = len(os.listdir(f"/proc/{node.process.pid}/fd"))
        node.commit_changes(
            [
                make_upsert(f"c{index}", "web", address=[hanging, healthy][index % 2].address, check=HTTP)
                for index in range(200)
            ]
        )
        mirrors = [Mirror(node, "idle") for _ in range(100)]
        time.sleep(15)
        [mirror.close() for mirror in mirrors]
        routable_count = count_routable(node, "web")
        node.send_request("PUT", "/v1/instances", {"instances": []})
        time.sleep(7)
        after = len(os.listdir(f"/proc/{node.process.pid}/fd"))
        return (
            after > before + 3 or routable_count != 100,
            f"{routable_count} of 100 healthy routed; descriptors {before}, then {after}",
        )


def check_large_snapshots():
    """Mirrors and listings start while groups of 500 rows of 1 KiB change, move between apps and are deleted."""
    with Fleet(3) as fleet:
        observer, problems, listing_count = fleet.nodes[2], [], 0

        def write_group(owner, group, is_delete=False):
            app, weight = random.choice(["web", "web", "api"]), random.randint(1, 60000)
            owner.commit_changes(
                [
                    {"op": "delete", "id": f"g{group}-{index}"}
                    if is_delete
                    else make_upsert(f"g{group}-{index}", app, weight=weight, metadata={"k": f"{index:900}"})
                    for index in range(500)
                ]
            )

        for owner, group_count in zip(fleet.nodes, (44, 8)):
            [write_group(owner, group) for group in range(group_count)]
        loops = [
            start_loop(
                lambda owner=owner, count=count: write_group(owner, random.randrange(count), random.random() < 0.1), 0.3
            )
            for owner, count in zip(fleet.nodes, (44, 8))
        ]

        def stall(mirror, _):
            return mirror.line_count in (3000, 30_000) and time.sleep(12)

        mirrors, _start_time = [Mirror(observer, on_event=stall)], time.monotonic()
        for index in range(12):
            if index % 3 == 0:
                mirrors.append(Mirror(observer, [None, "web", "api", "web"][index // 3]))
            if index in (4, 7):
                [fleet.nodes[0].send_request(method, "/v1/drain") and time.sleep(0.3) for method in ("PUT", "DELETE")]
            with contextlib.suppress(*REQUEST_ERRORS):
                groups = {}
                for (node, key), row in observer.get_rows(["", "app=web"][index % 2]).items():
                    groups.setdefault((node, key.split("-")[0]), []).append(row["weight"])
                problems += [
                    f"listing has a part of {key}"
                    for key, weights in groups.items()
                    if len(weights) != 500 or len(set(weights)) > 1
                ]
                listing_count += 1
            time.sleep(1)
        [loop.set() for loop in loops]
        time.sleep(3)
        listing = observer.get_rows()
        for mirror in mirrors:
            expected = {
                key: (row["version"], row["routable"])
                for key, row in listing.items()
                if mirror.app in (None, row["app"])
            }
            try:
                wait_until(
                    lambda: (
                        time.sleep(0.5)
                        or {key: (row["version"], row["routable"]) for key, row in dict(mirror.rows).items()}
                        == expected
                    ),
                    60,
                )
            except TimeoutError:
                problems.append(f"mirror of {mirror.app} differs")
            problems += mirror.violations
        return (
            problems,
            f"{problems[:3]} in {listing_count} listings and mirrors with {[mirror.reset_count for mirror in mirrors]} resets",
        )


def check_verdict_on_old_disk():
    with Fleet(3) as fleet:
        (owner, peer, _), instance = fleet.nodes, Instance("127.0.0.2", 9001)
        owner.commit_changes(
            [
                make_upsert(key, "web", address="127.0.0.2:9000", check=TCP)
                for key in ("stopped", "deleted", "moved", "kept")
            ]
            + [make_upsert("plain", "web", ttl_seconds=4)]
        )
        time.sleep(1)
        shutil.copytree(owner.data_directory, fleet.directory / "backup")
        owner.commit_changes(
            [
                make_upsert("stopped", "web", "stopped"),
                {"op": "delete", "id": "deleted"},
                make_upsert("plain", "web"),
                make_upsert("moved", "web", address=instance.address, check=TCP),
            ]
        )
        time.sleep(1)
        events = record_upserts(peer, "web")
        owner.kill()
        owner.table_path.unlink()
        shutil.rmtree(owner.data_directory)
        shutil.copytree(fleet.directory / "backup", owner.data_directory)
        fleet.cut_network([owner])
        Instance("127.0.0.2", 9000)
        owner.start()
        wait_until(lambda: owner.get_json("/v1/status")["ready"], 40)
        mirror = Mirror(owner, "web")
        time.sleep(6)
        fleet.heal_network()
        time.sleep(8)
        answers = [sorted(node.get_route_ids("web") or []) for node in fleet.nodes] + [
            sorted(row["id"] for row in mirror.list_routes("web"))
        ]
        wrong = [event for event in events if event["routable"] and event.get("id") in ("stopped", "deleted")]
        instance.close()
        time.sleep(3)
        return (
            wrong
            or mirror.violations
            or any(answer != ["kept", "moved", "plain"] for answer in answers)
            or get_verdict(peer, "moved") != "unhealthy",
            f"{answers}, wrong events {wrong}, {mirror.violations}; after its crash the moved row is {get_verdict(peer, 'moved')}",
        )


def check_optional_fields():
    with Fleet(5) as fleet:
        instance, failures = Instance("127.0.0.2", 9000), []
        fleet.nodes[0].commit_changes([make_upsert("a", "web")])
        time.sleep(1)
        answers = []
        start_loop(lambda: answers.extend(node.get_route_ids("web") for node in fleet.nodes), 0.02)
        for index in range(200):
            row = make_upsert(
                f"{index:063}",
                f"{index:-<63}",
                address=instance.address,
                weight=65535,
                ttl_seconds=86400,
                metadata={"": "", '\0\n"': "\U0001f600" * 250},
                check={**HTTP, "path": "/" + "a" * 199, "interval_seconds": 3600},
            )
            node = fleet.nodes[index % 5]
            failures += [index] * (
                node.send_request("POST", "/v1/transactions", {"changes": [{**row, "new": 1}]})[0] != 400
            )
            node.commit_changes([row])
        fleet.wait_for_all(lambda node: sum(row["routable"] for row in node.get_rows().values()) == 201, 10)
        return failures or any(
            answer != ["a"] for answer in answers
        ), f"{len(answers)} right lookups, 200 rows routed, {len(failures)} unknown fields accepted"


def check_unequal_limits():
    with Fleet(3, extra_arguments=["--max-table-rows", "1000"]) as fleet:
        large, small, other = fleet.nodes
        large.extra_arguments = []
        restart_node(large)
        large.commit_changes([make_upsert("a", "web")])
        time.sleep(1)
        mirror, results = Mirror(small), []
        for index in range(3):
            large.commit_changes(
                [make_upsert(f"b{row}", "bulk") for row in range(5000)] + [make_upsert("a", "web", "stopped")]
            )
            other.commit_changes([make_upsert(f"o{index}", f"other{index}", ttl_seconds=60)])
            wait_until(lambda: small.get_route_ids(f"other{index}"), 3)
            time.sleep(1)
            restart_node(other)
            results.append(
                not small.get_json("/v1/routes/web?stale=true")["routes"]
                and not mirror.list_routes("web")
                and not other.get_json("/v1/routes/web?stale=true")["routes"]
                and mirror.is_incomplete
            )
            large.send_request(
                "PUT",
                "/v1/instances",
                {"instances": [{"id": "a", "app": "web", "address": "127.0.0.2:80", "state": "running"}]},
            )
            fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["a"] and mirror.list_routes("web"), 60)
        return not all(
            results
        ), f"{results}; quarantine: {[entry['reason'] for entry in small.get_json('/v1/quarantine')['entries']]}"


def check_fleet_rewrite():
    with Fleet(10) as fleet:
        bodies = [
            json.dumps({"changes": [make_upsert(f"b{row}", f"app{row % 50}", weight=weight) for row in range(10_000)]})
            for weight in (1, 2, 3)
        ]
        delays = []
        for body in bodies:
            fleet.nodes[3].commit_changes([make_upsert("a", "web")])
            fleet.wait_for_all(lambda node: node.get_route_ids("web"), 10)
            [
                threading.Thread(target=node.send_request, args=("POST", "/v1/transactions", body)).start()
                for node in fleet.nodes
            ]
            time.sleep(0.04)
            start_time = time.monotonic()
            fleet.nodes[3].commit_changes([make_upsert("a", "web", "stopped")])
            fleet.wait_for_all(lambda node: node.get_route_ids("web") == [], 20)
            delays.append(round(time.monotonic() - start_time, 2))
            time.sleep(1)
            fleet.wait_for_equal_digests(30)
        return max(delays) > 2, f"the stop took {delays} s"


def check_stop_with_open_port():
    with Fleet(3) as fleet:
        (owner, peer, _), instance, wrong_count = fleet.nodes, Instance("127.0.0.2", 9000), 0
        mirror, instance.delay_s = Mirror(peer, "web"), 0.05
        for index in range(60):
            row = make_upsert(f"i{index}", "web", address=instance.address, check=HTTP, ttl_seconds=1)
            owner.commit_changes([row])
            time.sleep(random.uniform(0.04, 0.07))
            owner.commit_changes([{**row, "state": "stopped"}])
            wait_until(lambda: get_verdict(peer, row["id"]) == "not_running", 5)
            wrong_count += bool(
                peer.get_json("/v1/routes/web?stale=true")["routes"] or peer.get_json("/v1/prometheus/targets")
            )
            time.sleep(0.15)
            wrong_count += bool(mirror.list_routes("web") or peer.get_route_ids("web"))
        return wrong_count, f"{wrong_count} wrong answers after 60 stops that race with a passing check"


def check_receiver_disk_failure():
    with Fleet(2) as fleet:
        owner, peer = fleet.nodes
        with inject_sync_fault(peer, "error=EIO"):
            status = peer.send_request("POST", "/v1/transactions", {"changes": [make_upsert("x", "other")]})[0]
            [owner.commit_changes([make_upsert(f"i{index}", "web")]) and time.sleep(0.05) for index in range(100)]
            row_count = count_routable(peer, "web")
        return (
            row_count != 100 or status != 507,
            f"its own write got {status}, and it routed {row_count} of 100 rows during the fault",
        )


def check_sync_during_transactions():
    """The last node reaches the owner only through two relays, which are paused in turn, and it restarts during transactions."""
    with Fleet(4) as fleet:
        owner, *relays, follower = fleet.nodes
        fleet.cut_network([owner], [follower])
        problems, highest_version = [], 0
        for index in range(20):
            body = json.dumps({"changes": [make_upsert(f"b{row}", "web", weight=index + 1) for row in range(20_000)]})
            follower.kill()
            if index % 2:
                follower.table_path.unlink()
            follower.start(relays)
            time.sleep(random.uniform(0, 0.1))
            writer = threading.Thread(target=owner.send_request, args=("POST", "/v1/transactions", body))
            writer.start()
            time.sleep(random.uniform(0, 0.1))
            relay = random.choice(relays)
            relay.pause()
            writer.join()
            owner.commit_changes([make_upsert("b7", "web", weight=999)])
            threading.Timer(1, relay.resume).start()
            for _ in range(30):
                with contextlib.suppress(*REQUEST_ERRORS):
                    for row in (follower.get_rows("id=b7") or {}).values():
                        problems += [index] * (row["version"] < highest_version)
                        highest_version = row["version"]
                time.sleep(0.05)
            fleet.wait_for_equal_digests(60)
            wait_until(lambda: follower.get_rows() == owner.get_rows(), 30)
        return problems, f"20 rounds ended with equal listings; versions went backward in {problems}"


def check_leave_and_rejoin():
    with Fleet(4) as fleet:
        owner, late_peer, operator, _ = fleet.nodes

        def measure_traffic():
            def count_bytes():
                return sum(get_metric(node, "zroute_gossip_sent_bytes_total") for node in fleet.get_running_nodes())

            before = count_bytes()
            time.sleep(4)
            return round((count_bytes() - before) / 4)

        idle_rate, mirror, delays = measure_traffic(), Mirror(late_peer, "web"), []
        for index in range(3):
            owner.kill(signal.SIGTERM)
            time.sleep(5)
            late_peer.pause()
            wait_until(lambda: operator.send_request("DELETE", f"/v1/members/{owner.name}")[0] == 204, 15)
            restart_node(owner)
            owner.commit_changes([make_upsert(f"i{index}", "web")])
            late_peer.resume()
            delays.append(
                round(
                    fleet.wait_for_all(
                        lambda node: (
                            len(node.get_route_ids("web") or []) == index + 1 == len(mirror.list_routes("web"))
                        ),
                        30,
                    ),
                    1,
                )
            )
        owner.kill(signal.SIGTERM)
        wait_until(lambda: operator.send_request("DELETE", f"/v1/members/{owner.name}")[0] == 204, 15)
        time.sleep(3)
        rate = measure_traffic()
        return (
            rate > 3 * idle_rate or mirror.rows,
            f"routed after {delays} s; {rate} bytes/s at the end, idle {idle_rate}; mirror rows {len(mirror.rows)}",
        )


has_bug, message = globals()[f"check_{sys.argv[1]}"]()
report_result(bool(has_bug), f"{sys.argv[1]}: {message}")
