# A purge that ends a verification

| Test | Old | New | Reason |
| --- | --- | --- | --- |
| Convergence (P8) | Once the fleet has converged, tables are compared at every check, except for 10 s after a write or a verdict | Also not for 10 s after a purge by a node that lists a row of its own as a conflict | The purge of the last silent member verifies that node's inherited rows. In seed 50010171 the check ran 58 ms later, before that change had reached the other region |

P8 allows 2 minutes after a cut, and P3 allows 10 s for a change. A table that still differs after those 10 s fails as before.
`purge_of_the_last_silent_member_routes_the_inherited_rows` fails with the old checker, and requires the routes on every node.

[The second review](review-final-0.4.0.md#the-second-review) has accepted this change.
