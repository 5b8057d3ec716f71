# Tests that changed with waits for writes and the extensible wire format

| Test | Old | New | Reason |
| --- | --- | --- | --- |
| `promises/runbook.rs`, `cut_is_visible_from_both_sides_and_heals_by_itself` | During the cut, `verify` exits with 0 and counts 2 dead servers | It exits with 1 and names both | The old assertion was the bug: success although members were not checked |
| `connectors_support.py`, `wait_for_dns_proxies` | Repeats `zroute verify`, then sleeps 2 s | `zroute wait`, then sleeps 2 s | It follows the documented procedure. It is stricter, since `verify` itself took 1.5 s |
| `simulation/identity.rs`, `clone_that_has_joined_across_a_cut_changes_no_route_at_the_heal` (an expected failure) | Seed 0 must show no unrouted time | Seeds 0 to 3 must | Larger link records changed seed 0's history, and it no longer shows the open bug. The other 11 of 12 seeds still do |
| `faulty_peer/mod.rs`, `malformed_oversized_and_over_compressed_input_is_quarantined_within_the_memory_limit` | A message with trailing control characters is `malformed` | A truncated message with the same characters is | Trailing bytes are now a later release's fields. The case still checks the quarantine's escaping |
| `faulty_peer/mod.rs`, `create_endless_input` | One input in five is a message with 1 to 997 trailing bytes | It declares one of 997 excessive lengths | The same. The test needs 997 distinct rejections to fill the quarantine, which truncated messages do not give. Its assertions are unchanged |
| `bad_input/golden.rs`, `generator_covers_every_variant` | The index after the last variant fails to decode | For `Datagram`, `Notice` and `Message` it is the index of `Unknown` | Unknown variants are now skipped. A variant that the generator lacks still fails the test |
| `simulation/waits.rs`, the tests of a stop after a bulk write and of drains | Three regions without a bandwidth limit | A limit that lets the stop overtake; ten changes of the drain in one region | The first versions still passed with the checks of gaps and drains removed. These fail without them |
