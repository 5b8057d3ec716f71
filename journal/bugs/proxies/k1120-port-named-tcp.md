# K1120: a port named `tcp` had no route under `_proxy`

**Found by** a model that tested DNS with nginx and Caddy.

**Symptom.** `_tcp._tcp.APP._proxy.zroute.internal` gave the placeholder as a fresh answer, so both proxies failed every request.

**Cause.** The parser took the first `_tcp` for the protocol label, and unescaped the second to the region `-tcp`.

**Fix.** The prefix ends at the last `_tcp` among the first two labels.

**Cost.** Under `_proxy`, the bare prefix `_tcp.` of a region named `-tcp` must use the hyphen.

**Tests.** `tests/faults/proxies/port_named_tcp_has_no_route_under_proxy_names.py`.
