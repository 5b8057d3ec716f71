# K1064: HTTP sent all keys that are not UTF-8 to one instance

**Found by** a model that compared HTTP with the libraries.

**Symptom.** With the four bytes of client addresses as keys, 1,000 keys got one of 8 instances over HTTP, and all 8 through libzroute.

**Cause.** The query parser replaces each invalid sequence by U+FFFD, so different keys became equal.

**Fix.** `key` is percent-decoded to bytes. Refusing such keys would also have been right, but the libraries accept them.

**Cost.** Such keys move to their right instance once, at the upgrade.

**Test.** `tests/faults/api/http_lookup_replaces_bytes_of_binary_key.py`.
