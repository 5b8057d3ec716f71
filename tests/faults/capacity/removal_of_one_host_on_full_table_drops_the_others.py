"""K1223: on a full file system, removing one host from a row takes the row's other hosts out of the index.

Promise (docs/recipes.md#custom-domains): a host belongs to the app of any stored row that lists it, and an exact name
wins over a wildcard. (docs/quarantine.md): a change that adds nothing passes every limit.
Trigger: another file fills the file system of an observer's table. The only row of `shop` then drops one of its two
hosts. The app `landing` has *.example.org.
Expected: shop.example.org, which the row has listed throughout, resolves to `shop`, as with 0.4.0.
Got: it is stale until there is space, and its last known app, which a proxy uses by default, is `landing`.
Cause: `apply_batch` in zroute-table/src/writer/hosts/mod.rs applies the removal of the previous list, and defers the
whole new list, although no host of it needs an entry. It does so from 7/8 of the capacity on.
--control leaves out the other file.
"""

# case: fixed K1223

import time

from disks import fill_file_system, mount_table_file_system
from harness import IS_CONTROL, Fleet, make_upsert, report_result

HOST = "shop.example.org"

fleet = Fleet(2)
owner, observer = fleet.nodes
mount_table_file_system(observer, "256m")
with fleet:
    owner.commit_changes([make_upsert("shop-1", "shop", hosts=[HOST, "old.example.com"])])
    owner.commit_changes([make_upsert("landing-1", "landing", hosts=["*.example.org"])])
    for start in range(0, 30_000, 1000):
        indexes = range(start, start + 1000)
        owner.commit_changes([make_upsert(f"vm-{i}", f"app-{i}", metadata={"text": f"{i:0600}"}) for i in indexes])
    fleet.wait_for_equal_digests(30)
    if not IS_CONTROL:
        fill_file_system(observer.table_path.parent)
    owner.commit_changes([make_upsert("shop-1", "shop", hosts=[HOST])])
    fleet.wait_for_equal_digests(10)
    time.sleep(3)
    answer = observer.get_json(f"/v1/hosts/{HOST}?stale=true")
    report_result(
        answer != {"app": "shop"},
        f"{HOST}: {answer}; routes of shop: {observer.get_route_ids('shop')}; "
        f"warnings: {observer.get_json('/v1/status')['warnings']}",
    )
