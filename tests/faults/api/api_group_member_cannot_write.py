"""Without a token, loopback TCP must accept the writes of exactly root and the agent's primary group, and everyone's reads.

Trigger: the user `nobody` writes over IPv4 and IPv6, to an agent whose primary group is first root's and then its own.
Expected: 403 and then 200 for its writes, and 200 for all reads and for root's writes.
"""

# case: fixed K58

import subprocess

from harness import API_PORT, Fleet, report_result, wait_until

ROW = '{"app": "web", "address": "127.0.0.9:8080", "state": "running"}'


def get_status(user: str, url: str, *options: str) -> int:
    command = ["curl", "-s", "--noproxy", "*", "-m", "10", "-o", "/dev/null", "-w", "%{http_code}", *options, url]
    return int(subprocess.check_output(command, user=user))


fleet = Fleet(1, extra_arguments=["--api-addr", f"[::1]:{API_PORT}"])
node = fleet.nodes[0]
mismatches = []
with fleet:
    for group, expected_status in [("root", 403), ("nogroup", 200)]:
        node.kill()
        node.command_prefix = ["setpriv", f"--regid={group}", "--clear-groups"]
        node.start(bootstrap=True)
        wait_until(node.is_ready, 30, "the agent is ready")
        for host in [node.ip, "[::1]", f"[::ffff:{node.ip}]"]:
            url = f"http://{host}:{API_PORT}/v1/instances"
            statuses = [get_status(user, f"{url}/web-1", "-X", "PUT", "-d", ROW) for user in ("nobody", "root")]
            statuses.append(get_status("nobody", url))
            if statuses != [expected_status, 200, 200]:
                mismatches.append((group, host, statuses))
report_result(bool(mismatches), f"unexpected statuses by the agent's group and address: {mismatches}")
