# K78: picks over 5 ms

**Found** by models that tested the library on real agents.

## Beside stops on a full table: fixed

**Cause.** Without free space a removal rewrites its trie path in place, which restarts every read in progress. A read that was longer than one
removal could not end before the last.

**Fix.** The writer pauses for 1 ms after 512 such removals. Readers map the table read-only, so it cannot ask whether one waits.

| One commit of 217,000 stops; three runs on a busy machine | Longest keyed pick among 1,000 other rows | Commit |
| --- | --- | --- |
| Before | 50 to 265 ms | 0.47 to 0.67 s |
| After | 2.4 to 2.5 ms | 0.99 to 1.13 s |

**Cost.** Such stops take twice as long. A read of over 1 ms can still wait for all of them.

**Test.** `full_table_starves_lookups_of_small_app.py` failed in two of three runs before, and in none of three after.

## A filter or key among 100,000 rows: fixed

**Cause.** Such a pick reads every row of an owner or an app. It waited for memory at each row and each owner, and compared
the metadata of each row.

**Fix.** The scan keeps the filter's result for each template, filters before it scores, and prefetches the words that it will
read, also those of the next owner. The order by key is unchanged.

| Medians of three runs on an idle machine (`--example selection`) | Before | After |
| --- | --- | --- |
| No row matches; 3,000 owners | 7.6 ms | 2.5 ms |
| No row matches; one owner | 7.1 ms | 1.5 ms |
| A key; one owner | 3.3 ms | 1.9 ms |

**Test.** `selective_pick_in_large_app_exceeds_five_ms.py`, whose rows share no metadata, passed 12 of 12 runs on a busy
machine, with 2.3 to 4.1 ms for the filter.

**Open.** The time is still linear in the rows: 12 ms for 250,000 (`--largest`), and up to 5.8 ms during a rewrite of 100,000
(`--rewrite`). Avoiding that needs an index of metadata in the table and, for keys, another order.
