# Filters and the order by key

Found by a model that tested the library on real agents.

Both symptoms need over 256 routes in a region, where each owner's scores are [shifted](../../design/selection.md).

## An `id` filter changed the order: fixed

A search by ID skipped the shift, which needs the owner's other rows. It now first finds the owners with that ID, and reads their other rows
only if there are several. Keys of such a query move once at the upgrade. Tests: `id_filter_follows_the_order_of_the_key` and
`id_filter_changes_key_order.py`.

## A rejected instance moved filtered keys: the attempts of 0.3.0

Two servers had one canary each. A start of the other release on one of them moved 20% of the canaries' keys, because an owner's shift
depends on all of its rows.

No fix keeps the other two guarantees. The order must be that of earlier releases, and a filtered pick must be the first admitted instance in it.
Together they determine the answer for each key before and after the start, and so the 20%.

| Option | Breaks |
| --- | --- |
| No shift with a metadata filter | It was built, and the script held with 0.00%. But the filtered order differs from the unfiltered one. With 100,000 instances on 10 servers and half of them matching, 80% of 500 keys moved at the upgrade, and a pick through Python took 1.72 ms instead of 0.31 ms |
| No shift at all, not built | Nearly all keys of every large app move at the upgrade, and differ between releases until it ends. A pick among 100,000 takes 5.9 ms instead of 0.19 ms |

Either moves more sessions than the bug does.

## The admitted rows decide: fixed in 0.4.0

The guarantee that a filter keeps the unfiltered order was the wrong one to keep: nobody compares the two orders, whereas sessions of a canary moved at every
start of the other release. The threshold of 256 to 1,024 now counts admitted rows. Up to it there is no shift, so rejected rows have no effect. Above it the
order is the earlier one, in which a rejected row moves about as many keys as an admitted one, since the admitted rows then have most of the weight that matters.
A search by ID is never shifted, which deleted the first fix above.

The first option in the table read the whole region for every pick. Counting stops at the threshold, so it reads the threshold divided by the filter's share.
Medians of a pick with a key and a filter that admits a tenth, in three alternating runs of `examples/selection.rs` (dev profile, loaded machine):

| Instances, owners, regions | Before | After |
| --- | --- | --- |
| 250, 50, 1 | 20 to 24 µs | 20 to 32 µs |
| 100,000, 3,000, 35 | 20 to 22 µs | 101 to 177 µs |
| 100,000, 3,000, 1 | 248 to 265 µs | 572 to 767 µs |
| 100,000, 1, 1 | 3.9 to 4.2 ms | 3.9 to 4.6 ms |

Keys of filters that admit under 1,024 rows of a larger region move once at the upgrade. Tests: `order_of_up_to_256_admitted_rows_does_not_depend_on_rejected_rows`,
`order_of_the_rows_with_one_id_does_not_depend_on_other_rows`, `filtered_keys_move_when_other_release_changes.py` and `other_ids_change_key_order.py`.
