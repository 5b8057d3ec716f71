# K141: a stop of rows with over 64 MiB gets 413

**Found by** a model that checked recorded histories.

**Symptom.** One `POST /v1/stop` of 70,000 rows with 1,000 bytes of metadata each gets 413, although its body has 1 MiB. Nothing changes.

**Cause.** A stop is replicated as its whole row, and a transaction has at most 64 MiB.

**Open.** Two fixes were considered, and neither was built. Several transactions would reach peers in part if the owner died between them,
and together exceed the 72 MiB that a receiver stages for one owner, so that every server would mask it. A change that carries only the state
would have no meaning for a replica that lacks the row's previous version, and replicas apply changes in any order. The error is immediate and names the
limit, and smaller requests or one transaction of deletes pass.

**Test.** `tests/faults/large_stop_is_refused_as_too_large.py` is expected to fail.
