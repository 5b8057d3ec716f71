# An upgraded agent masked an owner whose rows share their hosts (K1222)

**Found by** a model that tested the fix of [K1011](../capacity/k1011-host-index-fills-every-table.md), which caused it. No release has it.

**Symptom.** In a fleet of 0.4.0, 20,000 instances of one app listed the same 32 hosts, in 4 MiB of a file system of 64 MiB. An upgraded agent refused that owner's next row
and masked it. With an empty table it could not load the owner.

**Cause.** Receivers charged every host of every row, about 50 MiB. An owner of 0.4.0 admits rows without that charge.

**Fix.** A receiver counts the host index at its actual size, and each pair of app and host in a transaction, page or merge once. Owners keep the full charge, which is what prevents K1011.

**Options.** Charging owners for distinct hosts needs a count for each owner and host, and must treat a rewrite of equal length as growth. Receivers that ignore new hosts
would let an owner of 0.4.0 take the space of every other owner's hosts. Neither was built.

**Cost.** Near a limit, a receiver hashes the hosts that arrive. It does not count hosts in the index's backlog, or a rewrite that ends the sharing of hosts, until they are indexed.
The index still leaves an eighth of the file system free.

**What remains.** An upgraded owner whose table is beyond its limit by the charge answers 507 to growth beyond its fair share, where 0.4.0 admitted it.
A receiver limits an owner's part of the index only by the size of the whole index, so on a full table it can overcharge that owner's fair share.

**Tests.** `receiver_charges_each_pair_of_app_and_host_once`, and `upgraded_agent_masks_owner_with_shared_hosts.py`, also with `--join`.
