# Caddy could not serve a name that starts or ends with a hyphen

**Found by** a model that tested 66efb43.

**Symptom.** Every request got 503 if the app was named `shop-`, or if it had 256 instances whose ids ended with a hyphen.

**Cause.** The API admits such names, and DNS copied them into SRV targets. Go's resolver neither queries a name with such a label
nor accepts it as a target.

**Fix.** Under `_proxy`, `_` stands for a hyphen at either end of an app, region or id. Targets are written that way, and queries
may use either spelling. Go accepts underscores, and no stored name has one, so two names cannot collide. Rejecting such names
would have broken existing rows and clients. Targets outside `_proxy` are unchanged, since HAProxy replaces a renamed server.

**Cost.** The Caddyfile must name such an app with `_`, because Go rejects the query before the agent sees it.

**Tests.** Two in `crates/zroute-dns/tests/dns/proxy_view.rs`, and `caddy_fails_app_with_outer_hyphen.py`, also with `--ids`.
