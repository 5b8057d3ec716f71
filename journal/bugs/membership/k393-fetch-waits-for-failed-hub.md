# K393: a fetch waits for a hub that has just failed (open)

**Found by** a model, with simulator seeds 280005612 and 280011491.

**Symptom.** A faulty owner's write took over 2 s to reach one region, just after hubs of the owner's region had died or paused.

**Cause.** The valid rows of a quarantined transaction travel by fetches, and not over both hubs. One hub of a region fetches across, and the region waits for it. Its request
went to the failed hub, and stayed in flight until that link had been silent for 1.5 s. A new link then took a handshake.

**What failed.** A hub whose request was on a link that had missed a hello no longer made its neighbors wait, so the other hub fetched. Seed 280011491 then passed and
280005612 did not. The scripted case still took 1.8 to 2.1 s or more, depending on the moment of the death. Waiting neighbors ask again only every 700 ms, and then back off.
The change was dropped, since a lost hello could also send a second copy of a heal's rows into a region.

**Test.** `repair_of_an_invalid_transaction_takes_two_seconds_although_a_hub_dies` is expected to fail.
