# K253: nginx never reached the next region

**Found** by a model that tested the example on real agents. While the nearest region dropped packets and the next gained an instance every 2 s,
some requests got 500 after 24 s.

**Cause.** The second upstream of [K197](k197-aborted-get-fails-other-requests.md) skips no instance, so each pass began with the nearest region, at 1 s for each.
Each change of the routes ended the pass, and nginx allows ten internal redirects.

**Fix.** That upstream begins with the next region, and interrupted passes alternate between the two upstreams. Without the alternation, a next
region that drops packets would use up the passes in the same way. Alternating from the first pass on caused [K330](k330-nginx-waits-for-next-region.md).

**Cost.** For up to 2 s after a GET that all instances abort, requests go to the next region. A third upstream would avoid that, for half as many DNS queries again.

**Test.** `nginx_fails_requests_while_nearest_region_drops_packets.py` failed before. It also held with one client, ten dropping instances and a change every second,
and with the next region and half of the nearest dropping packets.
