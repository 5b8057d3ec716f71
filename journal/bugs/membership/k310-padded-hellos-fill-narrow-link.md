# K310: padded hellos fill a narrow link

**Found by** a model that tested the [last change for K38](k38-path-drops-large-packets.md#the-remaining-7-s), which caused it.

**How it showed.** Two regions shared 16 kB/s, and one server rewrote a row ten times a second. After 24 to 47 s, in 3 of 4 runs, the other region's servers counted as dead.

**Cause.** Any live data requested padding, and every hello had it while it was requested. That included the probes, ten a second, which begin when a queue delays hellos.
They are outside the rate limit, and offered the link 25 to 59 kB/s. Heartbeats were then ignored, because no hello had arrived for 700 ms.

**Fix.** That change is reverted: a link is tested every 5 s, and heartbeats count until a hello is 1.5 s overdue.

**Rejected, by reasoning.** Padding only the periodic hellos lets the unpadded probes keep a link with a small MTU alive. Not counting those probes makes a link's liveness
depend on its full-size packets, which a tail-drop queue loses first.

**Cost.** K38's remainder is open again. It takes a path below the documented MTU, while this bug took only a slow one.

**Test.** `tests/faults/membership/steady_writes_on_narrow_link_unroute_healthy_servers.py`.
