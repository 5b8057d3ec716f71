# K1121: a subset for a named port applied the weights twice

**Found by** a model that tested DNS with HAProxy.

**Symptom.** Instances with 20% of the weight got 8% of the requests, once an app had more instances than an answer holds.

**Cause.** DNS and xDS got a stable order for a named port from the order by key, which is weighted. The answer then carried the weights as well.

**Fix.** That lookup scores every row with the weight 1, and every owner with its row count.

**Rejected.** Sending equal weights with a weighted subset is wrong whenever the subset is most of the app.

**Cost.** One `min` for each scored row. The order of users' keys is unchanged.

**Tests.** `tests/faults/proxies/named_port_subset_applies_weights_twice.py`.
