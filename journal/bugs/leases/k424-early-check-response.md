# K424: an HTTP check failed if the response preceded the request

**Found by** a model that tested leases and checks.

**Symptom.** With a server that responds as soon as it accepts, as one made of `nc -l` does, 200 healthy rows got about 200 false verdicts in 15 s.

**Cause.** hyper's client reads before it writes, and takes any waiting byte for an error.

**Fix.** The check writes its request, and then parses the response's head with `httparse`, the parser that hyper uses. It skips informational responses, as hyper did.

**Cost.** None. The agent no longer uses hyper's client.

**Tests.** `tests/faults/leases/http_check_fails_on_early_response.py` and `response_that_precedes_the_request_decides_the_result`.

**Finds of a model that tested the fix.** hyper's limit of 64 KiB for a head was approximate, and a head of 70 KiB had passed. The limit is now 128 KiB for each head, and is documented
(`http_check_fails_on_large_response_head.py`). A TCP check of an instance that accepts and then resets failed if the reset came before the check saw the connection. It now passes
(`check_fails_when_instance_resets_accepted_connection.py`). Another model then showed that endless informational responses starved a check's timeout, also on 0.2.0. At most 16 are now read
(`endless_informational_responses_disable_check_timeout.py`).

**A reset after the response.** An HTTP check of an instance that responds and resets at once failed at random: tokio closes the socket, with the response in it, when the
connect reports the reset, and a failed write ended the check too. The check now connects by itself, keeps such a socket, and reads whatever arrived. Tests:
`response_that_precedes_a_reset_decides_the_result`, and that script's `--http`.
