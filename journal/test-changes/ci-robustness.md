# Tests that depended on the machine's speed

| Test | Change | Reason |
| --- | --- | --- |
| `largest_transactions_of_two_owners_are_received_within_the_memory_bound` | `merged_pages == 0` became `assembled_transactions == 1`, `applied_changes == 58,000` and `merged_entries == 0`. A repetition of the setup was [removed in review](review-speed-work.md) | The assertion proves that the memory was measured while the parts were applied. If they take over 3 s, the owner's parent also fetches pages, by design. In 5 of 5 starved runs it took 3 or 4 pages, merged none of their rows, and applied the parts. The new counters state that directly. At a load of 88 on 32 cores, one replica once assembled no transaction and got all rows by sync, which no promise forbids. The cause was not observed; a change of parent during the transfer is likely. |
| `nodes_pass_on_the_pages_of_a_large_owner_while_they_load_it` | The replicas are killed before the write, and the owner's region sends 16 Mbit/s. The assertions are unchanged | Replicas that had received the rows restored them from their checkpoints and loaded nothing (3 of 3 starved runs). The cap makes the load outlast the other replicas' first requests |
| `haproxy_fails_requests_under_packet_loss.py --refusing-backup`, an expected failure (K433) | `--loss 5` instead of 1 | With the fix of K430 a connection fails only after two losses. At 1% that is 2.4 connections in a run, so the bug would not show in one run of 11. The case K430 is unchanged |
| `haproxy_fails_requests_to_new_instance_under_packet_loss.py`, an expected failure (K433) | The outage lasts 4 s instead of 3. The case `--first-syn` is new | Two connect timeouts and a failed check now take 3.1 s |
| `stalled_uploads_have_a_bounded_budget_and_block_no_other_write` | Each upload starts after the agent has read the previous one. The assertions are unchanged | Under load the second upload once got 408 instead of 503. The likely cause: the socket buffers still held more of the first upload than the budget's spare 7 MB, so the two exchanged roles |
| `.ci/fuzz` | 16 codegen units, and the targets run concurrently | Build time. Each target still runs for 10 s |
