# HAProxy sent requests to itself

**Found by** a model that tested f542e0d.

**Symptom.** With `bind :8080` and an app without instances, one request looped until HAProxy had no descriptors.

**Cause.** The example's server `startup` must refuse connections, but had a local address with the frontend's port.

**Fix.** It has port 1, which neither a frontend nor an instance normally uses. That costs nothing.

**Tests.** `haproxy_startup_server_loops_to_frontend.py`, which fails without the fix.
