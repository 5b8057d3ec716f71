# K251: a replacement left nginx with only placeholders

**Found** by a model that tested the example proxies on real agents, after about 50 deploys of 200 apps. nginx answered 502 for 1 s.

**Cause.** nginx ignores the additional section and resolves each SRV target. If a transaction replaces all instances in between, every target
resolves to the placeholder of [K67](k67-proxies-follow-stops-late.md).

**Fix.** A request whose last attempt went to such a placeholder waits 1 s, in which nginx resolves again, and starts over. The placeholder
of an app without a route has port 1, and still fails at once. nginx has no directive that sleeps, so the example uses `auth_delay`.

| Option, not built | Defect |
| --- | --- |
| The target keeps resolving for a moment | DNS gives the address of a seen stop |
| It resolves to another instance | The SRV record has fixed the port, and Caddy would pool that connection under the old target |
| An error or no response | nginx keeps the stopped instances for 2 s or more |

**Cost.** Those requests take 1 s longer, and nginx needs the module `auth_request`. If the next region has instances, it serves them instead.

**Test.** `nginx_gets_only_placeholders_in_replacement.py` failed before. A relay places the transaction between the queries, since the finder's
script depended on a race. That script also held, in 90 deploys with 14 connections to placeholders.
