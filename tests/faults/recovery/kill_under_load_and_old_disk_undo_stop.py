"""After a kill under write load, an old log replaces the rows of an intact table, and an acknowledged stop is undone.

Promise: with an old directory the rows are recovered from the table, also after a kill at any instruction, and a server
never routes to an instance that it has shown stopped (P1, P6, crates/zroute-table/README.md, docs/storage.md).
Trigger: a cut-off owner stops an instance, is killed while 16 clients write, and starts from a backup with its table.
Expected: no server routes to the instance after the heal. The kill is a race, so there are several attempts.
--control: the clients finish before the kill.
"""

# case: fixed K28

import contextlib
import itertools
import json
import threading
import time
from pathlib import Path

from disks import back_up_disk, replace_directory
from harness import IS_CONTROL, REQUEST_ERRORS, Fleet, make_upsert, report_result
from inspection import get_answers
from lifecycle import restart_node

ATTEMPT_COUNT, CLIENT_COUNT = 8, 16


def encode_transaction(client_index, weight):
    return json.dumps({"changes": [make_upsert(f"b{client_index}-{i}", "batch", weight=weight) for i in range(1000)]})


def write_transactions(node, bodies, is_finished):
    with contextlib.suppress(*REQUEST_ERRORS):
        for body in itertools.takewhile(lambda _: not is_finished.is_set(), itertools.cycle(bodies)):
            node.send_request("POST", "/v1/transactions", body)


client_bodies = [[encode_transaction(index, weight) for weight in (1, 2)] for index in range(CLIENT_COUNT)]
for attempt in range(1, ATTEMPT_COUNT + 1):
    with Fleet(3) as fleet:
        owner = fleet.nodes[2]
        owner.commit_changes([make_upsert("web-1", "web")])
        fleet.wait_for_equal_digests(10)
        back_up_disk(owner)
        fleet.cut_network([owner])
        owner.commit_changes([make_upsert("web-1", "web", "stopped")])

        is_finished = threading.Event()
        clients = [threading.Thread(target=write_transactions, args=(owner, b, is_finished)) for b in client_bodies]
        for client in clients:
            client.start()
        time.sleep(0.2)
        if not IS_CONTROL:
            owner.kill()
        is_finished.set()
        for client in clients:
            client.join()
        owner.kill()

        replace_directory(owner.data_directory, Path(f"{owner.data_directory}.backup"))
        fleet.heal_network()
        restart_node(owner)
        fleet.wait_for_equal_digests(30)
        answers = get_answers(fleet.nodes, "web")
        if any(answers.values()):
            report_result(True, f"attempt {attempt}: the stopped instance is a fresh route: {answers}")
report_result(False, f"the stop survived {ATTEMPT_COUNT} attempts")
