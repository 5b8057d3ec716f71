"""`zroute leave` reports success although only one of four peers has stored it, so the loss of that peer undoes it.

Promise: docs/runbook.md (Retiring a server): the agent "exits with status 3 once two peers have stored that". One that
"cannot reach its peers refuses to leave, and changes nothing".
Trigger: two of five servers are cut off, and one of them leaves. The other then loses its disk and table.
--control cuts off three servers, so that the leave has two holders.
Expected: the leave is refused or fails, or else it survives the loss of one peer.
Got: status 0, and the agent exits with 3. After the heal the fleet lists the server as dead, with its deleted row as
`running`, and `zroute verify` and every `--wait` fail until it is removed or purged.
"""

# case: fixed K1145

from disks import replace_disk
from harness import IS_CONTROL, Fleet, report_result, wait_until
from inspection import get_member, get_states, is_dead, run_checked
from polling import is_true_within

with Fleet(5, ["nrt"]) as fleet:
    observer, holder, leaver = fleet.nodes[0], fleet.nodes[3], fleet.nodes[4]
    run_checked(leaver, "put", "web-1", "--app", "web", "--address", "127.0.0.2:8080", "--wait")
    fleet.cut_network(fleet.nodes[2 if IS_CONTROL else 3 :])
    wait_until(lambda: is_dead(leaver, observer) and is_dead(observer, leaver) and leaver.is_ready(), 40, "the cut")
    result = leaver.run_cli("leave")
    if result.returncode != 0:
        report_result(False, f"the leave has failed: {result.stderr}")
    exit_status = leaver.process.wait(20)
    replace_disk(holder, None)
    fleet.heal_network()
    holder.start()
    wait_until(holder.is_ready, 60, "the holder is ready")
    is_removed = is_true_within(lambda: not get_member(observer, leaver.name), 30)
    report_result(
        not is_removed,
        f"the leaver has exited with {exit_status}; its status is {get_member(observer, leaver.name).get('status')}, "
        f"its rows are {get_states(observer, 'web')}, and verify exits with {observer.run_cli('verify').returncode}",
    )
