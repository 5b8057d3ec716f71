# A bulk change made every empty answer stale

**Found by** a model that tested bulk writes on 0.4.0.

**Symptom.** While six servers each rewrote rows of 4,000 apps, an app that no change touched got 503.

**Cause.** Each change copies the gap list, so it held at most 4,096 pairs of app and owner, and then stood for all apps.

**Fix.** Above that, the table has a gap set: a hash table of apps with the number of their owners, which changes in place. A released slot keeps the revision of its release,
so a read that began earlier still counts the app as listed. The header still says "all apps", with the set's offset in the empty span, so older libraries stay right.

**Rejected, by reasoning.** A longer list has no bits for its length, and every commit would copy it. A Bloom filter cannot release one owner. Repeating a read after any
change of the set would starve a long search during a bulk write.

**What remains.** All apps still count as listed for libraries of 0.4.0, for watches and listings, after a restart within such a gap, on a full table, and above a million pairs.

**Tests.** `only_the_apps_of_a_large_gap_are_stale_until_a_restart`, `concurrent_lookups_get_no_fresh_empty_answer_beside_a_large_gap`, and `bulk_change_makes_unrelated_empty_answers_stale.py`.
