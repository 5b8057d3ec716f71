# K1076: over TLS, the write of a half-closed client was dropped

**Found by** a model that tested the API.

**Symptom.** A client sent a stop and `close_notify`, and shut down its sending side, as `socat` does. It got 408, and the instance stayed routed.

**Cause.** The probe of [K57](k57-abandoned-write-undoes-stop.md) wrote to the socket below TLS, where no byte fits, so any end of the input counted as a close.

**Fix.** The connection's state now wraps the TLS stream, and a probe is application data. Without that, the fix of K57's lost close would not have covered TLS at all.

**Cost.** None beyond that of the probe.

**Test.** `tests/faults/api/tls_half_close_drops_write.py`.
