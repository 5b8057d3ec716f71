# K1035: a revert by an actor with an outer space undid nothing

**Found by** a model that tested reverts.

**Symptom.** A stop and a revert both named "release 42 ". The revert changed no row, and succeeded.

**Cause.** HTTP removes the outer spaces of the write's header, and nothing removed those of `before_actor` or of the history's `actor`.

**Fix.** The API's one parser of actors removes them. `Actor` itself is unchanged, because it also validates logs and peers' transactions.

**Cost.** A `before_actor` of only spaces now gets 400.

**Test.** `tests/faults/api/revert_misses_actor_with_outer_space.py`.
