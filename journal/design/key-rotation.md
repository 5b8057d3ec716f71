# Rotating the cluster key without a flap

**Problem.** A connection was trusted through the key of its TLS handshake. The last step of a rotation removes that key, so
every agent closed every connection within the 2 s reload interval. On 6 agents at 2,100 changes/s no route changed, because
a closed connection does not withdraw a link for 5 s. But flooding stopped until the handshakes were done, and a
`zroute verify` right afterwards reported 4 of 6 healthy nodes as silent. At 3,000 nodes it would be a cold start of the whole
overlay against that 5 s limit.

| Option | Result |
| --- | --- |
| Leave it to the runbook: remove the key region by region | Rejected. A configuration system that writes all files at once is the normal case |
| Keep established connections whatever their key | Rejected. Rotation would not evict a compromised server |
| Close each connection at a random time within 30 s or so | Not built. Each link still fails once, sometimes both links between two regions together, and a removed key works until the end of the interval |
| Reconnect with the new key first, then close | Not built. The protocol would have to migrate subscriptions, fetches and bulk queues between connections |
| **Prove each loaded key on the established connection** | Chosen. About 60 lines in the transport, and none in the protocol |

A proof is an HMAC over a value exported from the TLS session, different for each side, so it can be neither relayed from
another connection nor reflected. It is sent at establishment and at each reload, and stored unverified, because the
receiver may load that key only later. It is verified when a key is removed.

**Result.** 105 agent processes in 35 regions on one overloaded host (load average 133, no emulated delay, no writes), all
three steps applied to all agents at once: 0 of 1,295 connections closed, no link withdrawn, and `zroute verify` agreed on
105 of 105 after each step. It was not run at 3,000 nodes; the cost is one message per connection and step.

**The survey was wrong too.** It sent its query once, so any closed connection, such as a restart, gave a false "no answer".
It now asks the silent nodes again every 2.5 s. Only those, because a query holds a version for every owner.
