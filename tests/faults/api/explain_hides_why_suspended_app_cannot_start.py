"""`zroute explain` gives the same reason for a suspended instance that can start and for one that cannot.

Promise: docs/runbook.md (Instance not routed): `explain` names a reboot of the host, which the orchestrator must follow
by a write. `zroute routes --startable` says that `explain` shows why nothing can be started.
Trigger: the host of a suspended instance reboots, and nothing writes the row again.
Expected: `explain` names the reboot.
Got: it names only the state, as it does for an app that is sleeping normally.
--control writes the row as `running` before the reboot.
"""

# case: fixed K1077

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import run_checked

with Fleet(3) as fleet:
    observer, _, owner = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web", "running" if IS_CONTROL else "suspended")])
    run_checked(owner, "wait")
    owner.simulate_reboot()
    owner.start()
    wait_until(owner.is_ready, 40, "the rebooted agent is ready")
    run_checked(owner, "wait")
    wait_until(lambda: observer.get_json("/v1/routes/web") == {"app": "web", "routes": []}, 10, "the app cannot start")

    instance = observer.get_json("/v1/explain/web-1")["instances"][0]
    report_result(
        "reboot" not in instance["verdict"] + instance["reason"], f"{instance['verdict']}: {instance['reason']}"
    )
