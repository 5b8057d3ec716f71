"""get_table_stamp keeps its value while lookups already show a transaction's stops.

Promise (docs/route-table.md): the stamp "changes whenever an answer may have changed", and the agent "may be paused or
killed at any instruction". A proxy that caches routes under the stamp otherwise routes to instances that its server
shows as stopped.

Trigger: the agent is paused while it commits a transaction that stops 1,000 instances, each of its own app.
Expected: if any answer differs from that before the transaction, so does the stamp.
Got: hundreds of apps have a fresh empty answer under the previous, fresh stamp, for as long as the agent does not run.
--control pauses the agent only after the transaction is acknowledged.
"""

# case: fixed K75

import json
import random
import socket
import subprocess
import sys
import time

from harness import API_PORT, BIN_DIRECTORY, Fleet, make_upsert, report_result

APP_COUNT = 1000
is_control = "--control" in sys.argv


def create_changes(state: str) -> list[dict]:
    return [make_upsert(f"web-{index}", f"app-{index}", state) for index in range(APP_COUNT)]


with Fleet(1, extra_arguments=["--max-changes-per-second", "20000"]) as fleet:
    node = fleet.nodes[0]
    program = BIN_DIRECTORY / "zroute-stamp-client"
    client = subprocess.Popen(
        [program, node.table_path, str(APP_COUNT)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1
    )

    def read_table(is_paused: bool = False) -> tuple[str, int]:
        """Return the stamp and the number of routed apps. The stamp does not settle during a paused commit."""
        while True:
            client.stdin.write("\n")
            stamp, routed_count, later_stamp = client.stdout.readline().split()
            if is_paused or stamp == later_stamp:
                return later_stamp, int(routed_count)

    body = json.dumps({"changes": create_changes("stopped")})
    request = f"POST /v1/transactions HTTP/1.1\r\nHost: {node.ip}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
    deadline, delay_s, round_count = time.monotonic() + (10 if is_control else 50), 0.002, 0
    while time.monotonic() < deadline:
        round_count += 1
        node.commit_changes(create_changes("running"))
        before = read_table()
        with socket.create_connection((node.ip, API_PORT)) as connection:
            connection.sendall(request)
            if is_control:
                connection.recv(1, socket.MSG_PEEK)
            time.sleep(delay_s * random.uniform(0.9, 1.1))
            node.pause()
            time.sleep(0.07)
            after = read_table(is_paused=True)
            if after[0] == before[0] and after[1] != before[1]:
                time.sleep(1)
                if read_table(is_paused=True) == after:
                    report_result(
                        True,
                        f"round {round_count}: routed apps went from {before[1]} to {after[1]}, "
                        f"and the stamp is still {after[0]} after 1 s",
                    )
            node.resume()
            assert connection.recv(4096).startswith(b"HTTP/1.1 200")
        # Converges on the time of the commit.
        delay_s *= 1.1 if after[1] == APP_COUNT else 0.8
    report_result(False, f"the stamp changed with the answers in {round_count} rounds")
