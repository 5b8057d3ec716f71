# Filters and the order by key

Found by a model that tested the library on real agents.

Both symptoms need over 256 routes in a region, where each owner's scores are [shifted](../../design/selection.md).

## An `id` filter changed the order: fixed

A search by ID skipped the shift, which needs the owner's other rows. It now first finds the owners with that ID, and reads their other rows
only if there are several. Keys of such a query move once at the upgrade. Tests: `id_filter_follows_the_order_of_the_key` and
`id_filter_changes_key_order.py`.

## A rejected instance moves filtered keys: open

Two servers had one canary each. A start of the other release on one of them moved 20% of the canaries' keys, because an owner's shift
depends on all of its rows.

No fix keeps the other two guarantees. The order must be that of earlier releases, and a filtered pick must be the first admitted instance in it.
Together they determine the answer for each key before and after the start, and so the 20%.

| Option | Breaks |
| --- | --- |
| No shift with a metadata filter | It was built, and the script held with 0.00%. But the filtered order differs from the unfiltered one. With 100,000 instances on 10 servers and half of them matching, 80% of 500 keys moved at the upgrade, and a pick through Python took 1.72 ms instead of 0.31 ms |
| No shift at all, not built | Nearly all keys of every large app move at the upgrade, and differ between releases until it ends. A pick among 100,000 takes 5.9 ms instead of 0.19 ms |

Either moves more sessions than the bug does. `filtered_keys_move_when_other_release_changes.py` is expected to fail.
