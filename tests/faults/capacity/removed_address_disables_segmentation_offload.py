"""After the advertised IPv6 address is absent for 1.5 s, the agent sends one datagram per system call until it restarts.

quinn-udp turns segmentation offload off after one EINVAL. It needs strace. --control keeps the address.
"""

# case: fixed

import os
import signal
import subprocess
import sys
import time

from harness import API_PORT, ZROUTE, Fleet, Node, make_upsert, report_result


def change_address(action: str, ip: str) -> None:
    subprocess.run(["ip", "-6", "address", action, f"{ip}/128", "dev", "lo", "nodad"], check=True, capture_output=True)


def count_send_calls(fleet: Fleet, owner: Node, prefix: str) -> int:
    assert owner.process
    trace_path = fleet.directory / f"{prefix}.trace"
    tracer = subprocess.Popen(
        ["strace", "-f", "-qq", "-e", "trace=sendmsg", "-o", trace_path, "-p", str(owner.process.pid)]
    )
    time.sleep(1)
    owner.commit_changes(
        [make_upsert(f"{prefix}{index}", "web", metadata={"k": os.urandom(40).hex()}) for index in range(20000)]
    )
    fleet.wait_for_equal_digests(60)
    tracer.send_signal(signal.SIGINT)
    tracer.wait()
    return trace_path.read_text().count("sendmsg(")


fleet = Fleet(2)
for index, node in enumerate(fleet.nodes):
    ip, port = f"fd00::{index + 1}", 7401 + index * 10
    change_address("add", ip)
    arguments = [ZROUTE, "agent", f"--node={node.name}", f"--region={node.region}", f"--data-dir={node.data_directory}"]
    arguments += [f"--key-file={fleet.key_file}", f"--table-path={node.table_path}", f"--api-addr={node.ip}:{API_PORT}"]
    arguments += [f"--gossip-addr=[::]:{port}", f"--advertise-addr=[{ip}]:{port}"]
    arguments.append("--join=[fd00::1]:7401" if index else "--bootstrap")
    node.process = subprocess.Popen(arguments, stderr=node.log_path.open("ab"))
fleet.wait_for_all(lambda node: node.is_ready() and len(node.get_json("/v1/members")["members"]) == 2, 40)
count_before = count_send_calls(fleet, fleet.nodes[0], "a")
if "--control" not in sys.argv:
    change_address("del", "fd00::1")
    time.sleep(1.5)
    change_address("add", "fd00::1")
time.sleep(5)
count_after = count_send_calls(fleet, fleet.nodes[0], "b")
fleet.__exit__()
report_result(count_after > 5 * count_before, f"a bulk write took {count_before} sendmsg calls, and then {count_after}")
