# Two pauses in turn unrouted a healthy server

**Found by** the model that wrote [the heartbeats](../../design/heartbeats.md#a-fixed-maximum-age), which listed it as a limit. Another model showed it on real agents.

**Symptom.** A server paused for 3.9 s, and then its only relay. Nodes behind the relay gave fresh empty answers for the server's app.

**Cause.** They heard nothing of the server for 8 s. Only a path of working links extended a heartbeat's life beyond 6.9 s, and both links were silent.

**Fix.** Any path in the link map now extends it to 9 s. A running neighbor withdraws a dead server after 5 s, so an ordinary death still takes 6.9 s.
A neighbor that has not withdrawn it may be paused with newer heartbeats.

**Cost.** A death takes up to 9 s if a neighbor of the dead server fails within the next 5 s, or its withdrawal is late.

**What remains.** Pauses along the only path that add up to 9 s. Behind them the server looks dead, and a longer wait would break P7 on an agent that then hangs.

**Tests.** `tests/faults/membership/consecutive_pauses_unroute_healthy_server.py` and `consecutive_pauses_of_a_server_and_its_only_relay_change_no_route`.
`three_consecutive_pauses_along_the_only_path_change_no_route` is expected to fail.

## Beyond 9 s

**Symptom.** After three pauses, nodes behind them gave fresh empty answers, and DNS and xDS dropped the healthy server.

**Fix.** A death stays unverified while the link map has any path to the server and its lag is below 13 s. Its routes are last known meanwhile, and empty answers stale. Proxies follow
1.4 s later, within P7.

**Cost.** If a dead server's neighbors fail before they withdraw it, DNS and xDS serve an app that has no other route for 13 s instead of 9 s, and empty answers are stale for 4 s more.

**What no design avoids.** Fresh routes cannot stay. A node that has heard nothing for over 10 s cannot tell pauses from a death. If it keeps the route and then hangs, its table is
fresh for 5 s more, beyond P7. Shortening the table's freshness instead would make a tolerated pause of that node end all routes rather than one server's. Four pauses exceed P7 itself.

**Tests.** `three_consecutive_pauses_along_the_only_path_keep_the_last_known_routes` fails without the fix. `old_records_keep_no_last_known_route_to_a_dead_server_for_fourteen_seconds` covers its end.
