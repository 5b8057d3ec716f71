# A stale agent listed a dead member as routable

**Found by** a model that tested f542e0d.

**Symptom.** After a restart without peers, `/v1/members` gave a dead member `routable: true`, with no mark of staleness.

**Cause.** A stale table keeps its owners routable. Only reads of rows corrected their verdict.

**Fix.** Members and rows get their verdict from one function, `get_effective_verdict`.

**Cost.** While the table is stale, the other servers that were routable are listed as masked.

**Tests.** `stale_agent_lists_dead_member_as_routable.py`, which fails without the fix.
