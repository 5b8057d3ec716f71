# K362: a heal drains the replacement of a removed server

**Found by** a model that checked histories of clients' requests.

**Symptom.** A server is drained across a cut and shut down. The other side removes and replaces it. At the heal the replacement is drained.

**Cause.** The removal does not cover a drain that its agent has not seen, and the replacement recovers it like one that its disk has lost.

**Open.** No fix was built. Had the drain followed the removal, it would be [K351](k351-removal-purges-later-drain.md) on a rebooted host, and would have to stay. Only wall clocks
separate the two, and [dating a removal](k340-removal-purges-by-age.md) has lost acknowledged writes.

**Test.** `tests/faults/heal_drains_replacement_of_removed_server.py`, expected to fail.
