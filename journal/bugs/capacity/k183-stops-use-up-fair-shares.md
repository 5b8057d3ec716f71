# K183: stops with metadata used the space of the fair shares

**Found by** a model that tested the fix of [K43](k43-stop-bypasses-quota.md), which caused it.

**Symptom.** One server filled its quota and stopped its rows with a reason. Another wrote its fair share, and after a reboot masked the
first.

**Cause.** Stops could fill 72% of the file system. The shares, up to 10%, came on top, and receivers store 75%.

**Fix.** The unused shares of the other members count against the 72%.

**Cost.** While no share is in use, stops may add from 2% of the file system in a large fleet to 7% with two servers, instead of 12%. A stop
that grows reads the usage of each member.

**Tests.** `tests/faults/capacity/stops_with_metadata_and_fair_share_exceed_receiver_budget.py`, also with `--lease`, failed before the fix.
`stop_leaves_space_for_the_unused_shares_of_other_owners` covers the bound.
