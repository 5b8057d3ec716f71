# K221: a fetch over a lossy link kept a healthy owner masked

**Found by** a model, with simulator seed 225305367 and `--extra-faults region-change`.

**Symptom.** A node that had just started masked an owner for over 10 s, although it had a healthy link to that owner.

**Cause.** It had asked the other server of its region, whose path lost half of the packets and delayed them by 0.5 s. The reliable
channel stalled, but hellos arrived within 1 s. So the link was neither withdrawn nor slow, and the request had 20 s.

**Fix.** A link that has answered no fetch request for 3 s, while one for a masked owner is outstanding, counts as slow until its next
answer. The bypass of slow links then applies. A shorter timeout for each request would repeat the requests of a heal, whose replies
queue behind each other.

**Cost.** The stalled request may still be answered, so one page can travel twice.

**Test.** `node_whose_uplinks_answer_no_fetch_fetches_a_masked_owner_from_that_owner` fails without the fix.
