# K254: nginx ignored the weights after one failure

**Found** by a model that tested the example on real agents. After one refused connection, an instance got 0.9% of the next 1,000 requests instead of 33%.

**Cause.** A failure sets a server's effective weight in nginx to 0, and each request restores 1. SRV weights were multiplied by 256 for HAProxy, so
the default weight took 25,600 requests.

**Fix.** Under `_proxy`, weights are divided by their greatest common divisor. Recovery then takes less than one cycle of the weighted round robin,
and one request if the weights are equal.

**Cost.** When the divisor changes, nginx replaces its servers and forgets their failures. Large weights without a common divisor still have a long cycle.

**Tests.** `nginx_ignores_weights_after_one_failure.py`, also with `--refused`, failed before. `srv_weights_are_in_lowest_terms` covers the server.
