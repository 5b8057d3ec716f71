# HAProxy answered 503 under 1% packet loss

**Found by** a model that tested 66efb43.

**Symptom.** With one healthy instance, 1% loss each way and 400 requests a second, 92 to 392 of 6,000 requests got 503.

**Cause.** The example connects for each request, and its connect timeout of 1 s ends before the first retransmission of a SYN.
So one lost packet fails a connection, and `on-error mark-down` marked the slot down for that. Once the instance's main and backup
slots were both down, HAProxy answered 503 without a retry.

**Fix.** A main slot must still go down at once: HAProxy uses backups only while every main slot is down, and repeats refused
connections without a delay ([frontends.md](../../measurements/frontends.md)). No such reason applies to a backup. A failed connection to one now only
starts its checks (`on-error fastinter`), and it is down after five have failed in a row.

**Cost.** A backup that drops packets stays in use for about 6 s instead of 1 s, and one that refuses for about 1 s. Requests that
meet it are retried. When all six instances of two regions dropped packets, 32 clients got their 503 after 8.9 s instead of 3.2 s.
Failover to a healthy region takes as long as before. Loss still sends a part of the requests to the next region.

**Tests.** `haproxy_fails_requests_under_packet_loss.py`, which also held at 5% and 10% loss, and with three instances.

## What remains (K433)

If every instance of the next region is down too, loss to the nearest still gives 503: 1,153 of 6,000 with `--refusing-backup`.
HAProxy has only two tiers, so the nearest region would have to be among the backups as well.

| Attempt | Result |
| --- | --- |
| A second template, as backups, for the nearest region's name | 1,028 failed. HAProxy seems to give each record of a name to one slot |
| The same with the name under `_proxy` | It held, but was not kept. It resolves three names for each app instead of two, and with many apps HAProxy already drops DNS responses, which delays stops. It also sends requests back to the failed region in every ordinary failover: the longest took 3.3 s instead of 2.3 s |

A model that tested the fix found that a slot which DNS fills after the start goes down at its first failed check, probably because only passing checks raise its health and
those run once an hour (`haproxy_fails_requests_to_new_instance_under_packet_loss.py`). No fix was tried. Frequent checks of all backups would cross regions without any fault.

## Answers from a farther region

`connectors_random_faults.py 90418 120 haproxy caddy envoy` once counted 6 such answers after `scale_to_zero`, and held when repeated.
Starting an app from no instances in two regions, 150 ms apart, showed them in 4 of 28 rounds, all within 0.45 s of the first start.
The likely cause is that HAProxy resolves the backups' name before the nearest region's. That is within its delay for a start, and a
running instance got each request, so nothing was changed.

## The fix was incomplete

CI once counted 36 of 6,000 requests with 503. The source of HAProxy 2.6 shows the sequence:

1. A slot without an address is in maintenance. If its first check, within 250 ms of the start, comes before the first DNS answer, the next is scheduled after `inter`, which is one hour.
2. DNS fills the slot, with a health of `rise`. That is one failure from down, whatever `fall` is.
3. One lost SYN marks the main slot down, and another starts the backup's first check. If that check loses a packet (2%), both slots are down until the next one passes.

So the case failed in 2% of the runs in which HAProxy's first DNS answer was late. All three steps need only single losses, because the connect timeout of 1 s ended just before
the retransmission. It is now 1.3 s, which covers a retransmission and a round trip of 250 ms. A connection then fails with 0.04%, and one lost packet moves no traffic to the next region.
A failover from an instance that drops packets takes 0.3 s longer. `--first-syn` loses the first SYN of every connection: 545 of 600 requests failed before, and none after.
K433 remains for repeated losses.
