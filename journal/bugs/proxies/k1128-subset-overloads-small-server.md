# K1128: the subset of a large app overloaded the instances of a small server

**Found by** a model that tested the proxies.

**Symptom.** 20 of 420 instances got 24% of the requests instead of 4.8%.

**Cause.** A subset took one instance from each server in turn.

**Fix.** The stable order sorts a region's rows by their index as a fraction of their server's rows (Adams's method). Each server still comes once first, and every longer prefix is proportional, so a truncated DNS answer is too. Equal servers keep the previous order and code.

**Rejected.** Scaling the weights: A records have none, and each distinct weight is a locality in xDS.

**Cost.** A sort of the answer if the servers differ in size. It was not timed.

**What remains.** If an answer holds about as few instances as there are servers, each has one, whatever its size (K1273). The random order of HTTP lookups is unchanged.

**Tests.** `subset_overloads_instances_of_small_server.py`, `stable_subset_has_each_owner_in_proportion_to_its_instances`.
