# An isolated agent reversed the order of the regions

**Found by** a model that tested the libraries.

**Symptom.** About 15 s after an agent had lost its peers, its last known picks left the nearest region for the farthest.

**Cause.** A region lost its RTT 10 s after its last direct link, and then ranked last. The links of an isolated node end one after
another, so the order of their ends became the order of the regions.

**Fix.** An RTT expires only while the region is reachable through others, which is when it says nothing about the path.

**Cost.** None known. A dead region keeps its rank, and has no routes.

**Tests.** `node_that_hears_no_peer_keeps_the_order_of_the_regions`, and `tests/faults/api/isolated_agent_picks_a_far_region.py`.
