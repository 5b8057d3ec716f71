"""PUT /v1/instances?app=web ignores the parameter that filters a GET of the same path, and deletes the rows of other apps.

--drain sends PUT /v1/drain?node=n2 to n0 instead, which drains n0. --control sends the same rows as a transaction.
"""

# case: fixed
# case: fixed -- --drain

import sys
import time

from harness import Fleet, make_upsert, report_result

with Fleet(3) as fleet:
    owner, observer, _ = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web"), make_upsert("db-1", "db", address="127.0.0.3:5432")])
    fleet.wait_for_all(lambda node: node.get_route_ids("db") == ["db-1"], 5)
    print("GET with an unknown parameter:", owner.send_request("GET", "/v1/instances?unknown=1")[0])
    row = {"id": "web-2", "app": "web", "address": "127.0.0.2:8081", "state": "running"}
    if "--control" in sys.argv:
        request = ("POST", "/v1/transactions", {"changes": [{"op": "upsert", **row}, {"op": "delete", "id": "web-1"}]})
    elif "--drain" in sys.argv:
        request = ("PUT", "/v1/drain?node=n2")
    else:
        request = ("PUT", "/v1/instances?app=web", {"instances": [row]})
    status, _ = owner.send_request(*request)
    time.sleep(1)
    route_ids = observer.get_route_ids("db")
    report_result(
        route_ids != ["db-1"], f"{request[0]} {request[1]} returned {status}; routes of app db on a peer: {route_ids}"
    )
