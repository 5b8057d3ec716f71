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

## A filter or key among 100,000 rows: open

Such a pick reads every row of an owner or an app. Avoiding that needs an index of metadata in the table and, for keys,
another order. Neither was built. `selective_pick_in_large_app_exceeds_five_ms.py` is expected to fail.
