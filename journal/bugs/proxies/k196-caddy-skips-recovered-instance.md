# K196: Caddy skipped an instance that had recovered

**Found** by a model that tested the fix of [K70](k70-examples-give-up-early.md), which caused it.

After an app's only instance refused connections for 0.6 s, Caddy answered 503 for another 2.2 s.

**Cause.** Handlers share an instance's failure count. The second handler kept failures for 3 s, and `fail_duration 0s` made the first act on them too.

**Fix.** No handler counts failures. The second makes up to 31 attempts within 5 s instead. It pools no connections, so Go's transport cannot
replay a GET, and at most one instance receives the request from it.

**Failed attempts.** With `fail_duration` in the second handler alone, aborted GETs marked the healthy instances while another refused, and
2% of the other requests failed. Without it and with three attempts, K70 returned: 84 of 20,847 requests failed.

**Cost.** Requests keep trying a failed instance until its row changes. Each try in the first handler adds 150 ms, and 1 s more if the instance drops packets.
With one of three refusing, 16 clients completed 2,000 requests instead of 15,900. The second handler opens a connection for each request: by calculation, over 470 a second to one
instance for a minute need `tcp_tw_reuse`. A request that no instance accepts fails later.

**Tests.** `caddy_fails_requests_after_instances_recover.py` failed before. `one_aborted_request_fails_all_requests.py caddy --refusing` failed with the first attempt,
and `proxies_fail_requests_while_instances_refuse.py --majority` with the second.

**A regression of this fix,** found by a model that tested it: instances that drop packets take 1 s for each attempt, so the 5 s allowed only five.
That limit is gone, and a request now takes up to 35 s to fail if every instance drops packets. `caddy_fails_requests_while_instances_drop_packets.py` fails with it.

**That script then failed once,** with 1 of 779 requests over its client's 30 s. Concurrent requests share the round robin, so each attempt meets a dropping instance with a probability of 3/4.
By calculation, 29 in a row hit one of its 100 slow requests in 2.4% of all runs. The second handler now makes 61 attempts of 500 ms instead of 31 of 1 s, which takes as long and makes that 0.004%.
Its cost is that it cannot reach an instance whose round trip exceeds 500 ms. `least_conn` was rejected on paper: it prefers instances that refuse. The script is unchanged.
