# K131: gRPC called a stopped instance when its weight returned

**Found** by a model that tested the example client on real agents. A canary stopped, and 5 s later another started with the same weight. 31 calls reached the first.

**Cause.** gRPC retains a removed locality with its endpoints, and uses them while the locality's new ones connect. The agent reused the name `weight-N`.

**Fix.** A new locality's name has a random suffix, which changes whenever the app loses an endpoint. A suffix for each new locality would
also work, but changes of weights alone would then fill the client with retained localities.

**Cost.** A restart of the agent renames all localities. gRPC keeps the connections of each removed locality for up to 15 minutes.

**Tests.** `grpc_calls_stopped_instance_when_its_weight_returns.py`, which failed before, and `a_locality_name_returns_only_if_no_instance_has_stopped`.
