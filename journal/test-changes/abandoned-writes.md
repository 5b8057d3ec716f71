# Tests changed for the order of abandoned writes (K57)

| Test | Change | Reason |
| --- | --- | --- |
| `closed_write_undoes_later_stop_under_packet_loss.py --open` | The client sends `Zroute-Order`, every other stop is a delete, and a refused stop fails the script | Without an order the two requests are concurrent, and no server can tell which is later. The pauses and timeouts are the same |
| The same script, all variants | A refusal counts like a timeout, so the client repeats its stop | A probe without an answer now gets 408. Loss, timeouts, duration and the final check are the same |
| `probe_is_not_sent_within_an_interim_response`, `request_keeps_its_position_while_its_half_closed_client_is_probed` | The connection has a client address that no local socket has. The later request is on a Unix socket, and `TCP_CORK` delays the probe | A local client now needs no probe. The assertions are the same |
| `tls_half_close_drops_write.py` | It reads TLS records up to the end of the status line, where it read one | The probe is a record of its own, and TLS does not preserve message boundaries. Each write must still get 200 |
