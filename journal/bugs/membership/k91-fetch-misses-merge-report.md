# A fetch missed the report that it waited for

**Found by** a model's sweep of the simulator, in seed 151114073 at 26a8a18.

**Symptom.** A write that had left its owner as an invalid transaction reached one node after more than 2 s.

**Cause.** Such a write travels by fetches. A neighbor that is still fetching replies `InProgress`, and later reports its merge, which ends the requester's wait.
The report uses the control channel and overtook the reply on the sync channel. It found a request in flight and had no effect, and the node then waited
the full 700 ms. Any fetch could lose that much at each hop.

**Fix.** A fetch remembers a report that arrives while its request is in flight, and asks again at once after a refusal.

**Cost.** At most one more request for each report.

**Test.** `refusal_that_a_report_of_a_merge_has_overtaken_delays_no_request`. The seed's history had already changed, so it passes with and without the fix.
