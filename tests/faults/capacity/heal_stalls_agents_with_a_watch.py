"""A heal stalls every agent that has any open watch, even of an unrelated app.

Promise (P3, docs/api.md, docs/guarantees.md): a change costs work only for its app's watchers, and a heal does not
delay fresh updates.
Trigger: a region of 31 servers (OWNER_COUNT) with 250,000 rows each is cut off for 12 s, in which no row changes. Each
other agent has one watch, of an app that has no rows there.
Expected: writes on the other agents stay prompt during the heal.
Got: each agent copies the rows of all returning owners for the watch in one step of its protocol thread.
--control opens no watch. The script needs about 28 GiB.
"""

# case: fixed exclusive K41

import http.client
import os
import sys
import threading
import time

from harness import API_PORT, Fleet
from large_region import load_rows, report_stalls


def follow_watch(node) -> None:
    connection = http.client.HTTPConnection(node.ip, API_PORT)
    connection.request("GET", "/v1/watch?app=canary")
    while connection.sock.recv(65536):
        pass


fleet = Fleet(3)
observers = list(fleet.nodes)
owners = [fleet.add_node(f"fra-{index}", "fra") for index in range(int(os.environ.get("OWNER_COUNT", 31)))]
with fleet:
    load_rows(observers, owners)
    for node in [] if "--control" in sys.argv else observers:
        threading.Thread(target=follow_watch, args=(node,), daemon=True).start()
    fleet.cut_network(owners)
    time.sleep(12)
    fleet.heal_network()
    report_stalls(observers, 15)
