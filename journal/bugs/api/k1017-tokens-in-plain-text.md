# K1017: tokens crossed the network in plain text by default

**Found by** a model that read the promises of `docs/security.md` against the code.

**Symptom.** A relay between an agent with `api-tls-file` and a follower or the command line read their tokens. The command line refused `https://`,
and the agent could not require TLS.

**Cause.** TLS was added for followers as an option, and nothing tied a token to it.

**Fix.** Each side refuses plain text with another host unless it has `allow-plain-text`.

| Side | Refusal |
| --- | --- |
| Agent | It does not start with an `api-addr` that is not a loopback address and no `api-tls-file`. A request from another host without TLS gets 403, the status page included, so that it never asks for a token |
| Follower | It does not start with such an upstream and no `upstream-ca-file`, or with such an `api-addr` |
| Command line, `zroute-client` | They send no token. Both now speak TLS |

**Rejected.**

- Starting anyway and refusing only the requests: an upgrade would look healthy while every follower turned stale. `zroute config check` finds the refused start beforehand.
- reqwest's TLS feature. Cargo unifies features, so every other reqwest client in a program would need a default crypto provider and load the system's certificates.
  The client passes its requests to `hyper-rustls` instead.
- Judging a name by the addresses that it resolves to. Only `localhost` and loopback addresses count as this host, so the verdict needs no resolver and cannot change later.

**Cost.** An upgrade step for every fleet with a public `api-addr`. A connection with TLS stays on the request threads, also for lookups.

**Tests.** `non_loopback_address_without_tls_does_not_start`, `only_tcp_to_another_host_is_remote_plain_text`, and in `tests/faults/api`
`plain_text_needs_a_setting.py` and `tokens_travel_without_tls.py`, also with `--cli`. The test `non_loopback_address_serves_only_requests_with_the_token` and the
agent in `support/guest.py` got the new setting, with no other change.
