# K1312: a revert undid the writes that arrived during its checks

**Found by** a model that tested the fix of [K1034](k1034-revert-of-checked-rows.md).

**Symptom.** One hanging instance made a revert wait 3 s. It then undid writes that were sent 1 s after it and acknowledged, and routed a stopped instance for 270 ms.

**Cause.** Those writes made the commit conflict. The next plan included them, and used the passes of the first.

**Fix.** The revert holds back new writes during its checks. The first such write ends the checks 200 ms later, and is applied after the revert. A pass holds only for the version of the row that its plan replaces.

**Rejected.** A 409 would fail every revert with a hanging instance under steady writes. Keeping the rows of later writes would undo a part of a transaction, since its unchanged rows are not in the history.

**Cost.** Beside other writes, a check that takes over 200 ms leaves its row pending, as in 0.4.0. A revert that cannot submit its write within the remaining 50 ms is still planned again, and then undoes the concurrent writes, as any revert may.

**Tests.** `revert_routes_instance_stopped_after_its_check.py`. No test reaches the dropping of a pass.
