# A host resolved to another app, and a sleeping app looked unknown, during a gap (K1021, K1022)

**Found by** a model that tested deploys on 0.4.0.

**Symptom.** A delete overtook the large transaction with its successor, or preceded it in an earlier slice. For up to 150 ms the app's host resolved, fresh, to another app's
wildcard or to none (K1021). An app whose suspended row was replaced that way had neither a route nor a startable row (K1022).

**Cause.** The gap list recorded only lost routes, and a host lookup did not read it.

**Fix.** One check in the commit finds what a row that is removed during a gap takes with it: a route, a startable row or hosts. The app is listed for any of them.
Its hosts [stay in the index](../../design/host-index-backlog.md) until the gap closes, so the stale answer is the previous app. A host that another row of the app still lists stays fresh,
and so does an app whose startable row has become a route.

**Cost.** A host that is deleted or moved during a gap is stale until that closes, as for the rest of a transaction of over 1,000 changes.

**What remains.** If the host's new row overtakes the delete of its previous row in another app, the conflict is fresh until the delete arrives.

**Tests.** `host_that_loses_its_row_in_a_gap_keeps_its_app_as_a_stale_answer`, `app_that_loses_a_startable_row_in_a_gap_is_stale_unless_the_row_has_started`,
`host_resolves_to_other_app_during_gap.py` and `sleeping_app_looks_unknown_during_gap.py`.
