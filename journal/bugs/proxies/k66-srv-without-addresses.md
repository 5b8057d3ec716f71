# K66: HAProxy uses few instances of an app with 101 to 124

**Found** by a model that tested the proxies from the outside: HAProxy sent all requests to as few as one of 124 instances.

**Cause.** When all SRV records fitted a response but their addresses did not, the server left out addresses, as RFC 2181 permits. HAProxy
disables a server whose address is missing from the additional section.

**Fix.** An SRV record and its address are added together or not at all, which was already the rule for larger apps. The second pass that trimmed
the additional section is deleted.

**Cost.** In that range of sizes the response has the TC flag, so nginx repeats the query over TCP.

**Tests.** `tests/faults/proxies/haproxy_uses_few_instances_without_additional_records.py`, and `every_srv_answer_has_the_address_of_its_target_at_any_size`, which replaces
the test that required the omission. The sweep in `the_tc_flag_is_set_exactly_when_an_instance_is_left_out` moved with the size at which 40 instances fit.
