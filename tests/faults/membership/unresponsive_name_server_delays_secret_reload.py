"""While the name server does not answer, seed lookups occupy the threads that reload secrets, so a replaced token still
writes.

Promises: docs/security.md (a replaced token stops working within 2 s), docs/configuration.md, docs/runbook.md.
Trigger: `join` has 35 host names, one per region, and the name server is silent. --control has 3 names.
Expected: the old token gets 401 within 2 s.
Got: it is accepted until the lookups time out, about 20 s with the resolver's defaults.
"""

# case: fixed K123

import socket
import subprocess

from harness import GOSSIP_PORT, IS_CONTROL, Fleet, report_result, wait_until

with Fleet(2) as fleet, socket.socket(type=socket.SOCK_DGRAM) as name_server:
    name_server.bind(("127.0.0.53", 53))
    resolver_file, token_file, old_token_file = (
        fleet.directory / name for name in ("resolv.conf", "token", "old-token")
    )
    resolver_file.write_text("nameserver 127.0.0.53\n")
    subprocess.run(["mount", "--bind", resolver_file, "/etc/resolv.conf"], check=True)
    for path in (token_file, old_token_file):
        path.write_text("a" * 32)
    node = fleet.nodes[1]
    node.kill()
    seed_arguments = [f"--join=seed-{index}.test:{GOSSIP_PORT}" for index in range(3 if IS_CONTROL else 35)]
    node.extra_arguments = ["--api-token-file", str(token_file), *seed_arguments]
    node.start()

    def write_with_old_token() -> int:
        return node.run_cli(
            "put", "web-1", "--app=web", "--address=127.0.0.2:80", "--api-token-file", old_token_file
        ).returncode

    wait_until(lambda: write_with_old_token() == 0, 20, "the agent accepts writes")
    token_file.write_text("b" * 32)
    delay_s = wait_until(lambda: write_with_old_token() == 4, 90, "the old token is refused")
report_result(delay_s > 5, f"the old token was accepted for {delay_s:.1f} s")
