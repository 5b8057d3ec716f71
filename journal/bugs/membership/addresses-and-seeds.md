# Failures of addresses and seeds

A model found these on 0.3.0. Each has a script of that name in `tests/faults`.

| Script | Cause | Fix | Rejected |
| --- | --- | --- | --- |
| `load_balanced_seed_pins_agent_to_itself` | Every attempt had the same ports, so it renewed one NAT entry | The transport recognizes itself in the handshake, and dials that address from a new port | Waiting for the entry to expire takes minutes. New ports for all seeds would break firewalls that allow only the gossip port |
| `lost_address_isolates_agent_without_cause` | The source address was chosen once, at the start | Each dial chooses it. The status names a lost address | An exit: the restart would have the same setting, and an address can return |
| `removed_address_disables_segmentation_offload` | quinn-udp turns offload off for good after any `EINVAL`: 760 `sendmsg` calls for a write instead of 78 | The socket keeps its first limit, and repeats a refused batch as single packets | A timer that turns it on again is state for no gain: without offload, a batch costs one more system call |
| `unreachable_seeds_suggest_bootstrap` | The protocol abandons a dial after 2.5 s, before the transport's timeout of 10 s reports it. Send errors were only counted | The warning names the seeds and the last send error. A socket on one IPv6 address refuses IPv4 peers | Reporting each abandoned dial would log every probe of a dead member |
| `dual_stack_seed_name_causes_permanent_warning` | All addresses of a name were dialed | Those of another family are dropped if the name has usable ones | |
| `shared_advertised_address_has_no_warning` | Nothing compared addresses | A warning on each server that shares its own | Using the observed source address is wrong behind a NAT that has no published port |

Two new servers that a load balancer sends to each other still stay there, since their link works.
