# K424: an HTTP check failed if the response preceded the request

**Found by** a model that tested leases and checks.

**Symptom.** With a server that responds as soon as it accepts, as one made of `nc -l` does, 200 healthy rows got about 200 false verdicts in 15 s.

**Cause.** hyper's client reads before it writes, and takes any waiting byte for an error.

**Fix.** The check writes its request, and then parses the response's head with `httparse`, the parser that hyper uses. It skips informational responses, as hyper did.

**Cost.** None. The agent no longer uses hyper's client.

**Tests.** `tests/faults/http_check_fails_on_early_response.py` and `response_that_precedes_the_request_decides_the_result`.
