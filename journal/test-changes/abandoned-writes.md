# Tests changed for the order of abandoned writes (K57)

| Test | Change | Reason |
| --- | --- | --- |
| `closed_write_undoes_later_stop_under_packet_loss.py --open` | The client sends `Zroute-Order`, every other stop is a delete, and a refused stop fails the script | Without an order the two requests are concurrent, and no server can tell which is later. The pauses and timeouts are the same |
| The same script, all variants | A refusal counts like a timeout, so the client repeats its stop | A probe without an answer now gets 408. Loss, timeouts, duration and the final check are the same |
| `probe_is_not_sent_within_an_interim_response`, `request_keeps_its_position_while_its_half_closed_client_is_probed` | The connection has a client address that no local socket has. The later request is on a Unix socket, and `TCP_CORK` delays the probe | A local client now needs no probe. The assertions are the same |
| `tls_half_close_drops_write.py` | It reads TLS records up to the end of the status line, where it read one | The probe is a record of its own, and TLS does not preserve message boundaries. Each write must still get 200 |

## Check by a model that did not write the change

- `closed_write_undoes_later_stop_under_packet_loss.py --open`: accepted, but it tests less than the original. The original client sends no `Zroute-Order`, and its stop can still be undone (14 of 20 on the new programs).
  The README lists that as K57 without a test, although the original variant is one; it should stay as an expected failure. The new variant abandons only `running`, and so misses K1204.
- The same script, all variants: as strict for the order of writes. The loss, the timeouts, the duration and the final check are unchanged. Without `--open` it now repeats a stop after any error status,
  where the original failed on a body without `version`. It should repeat only after 408, so that a wrong 4xx or 5xx still fails it.
- `probe_is_not_sent_within_an_interim_response` and `request_keeps_its_position_while_its_half_closed_client_is_probed`: as strict. The assertions are unchanged, and the cork only makes the pending probe certain.
  The later request moved to a Unix socket, which needs no probe and so overtakes most easily. Both now use a client that seems remote; a half-closed local client takes the same branch, and is covered by `tls_half_close_drops_write.py --control`.
- `tls_half_close_drops_write.py`: as strict. It reads to the end of the status line from the same bytes, and each of the 20 writes must still get 200.

## After that check

| Test | Change |
| --- | --- |
| `closed_write_undoes_later_stop_under_packet_loss.py` | It repeats a stop only after a timeout or 408, and any other error status fails it. `--open --no-order` is the original variant, as an open case of K57 |
| `write_after_lookups_has_order_header.py` | It replaces the script of K1205, which expected `Zroute-Order` in a lookup's response. The docs now promise the header only for writes, and the script checks that after the same lookups |
