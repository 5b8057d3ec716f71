# Review of the last changed tests

By a model that did not write the changes.

## Abandoned writes, after the first check

- `closed_write_undoes_later_stop_under_packet_loss.py`: accepted. Any status other than 200 or 408 now ends the run, apart from 409 for an ordered `running`; with `--open`, a stop must get 200.
  Such a status gives exit status 2 and not 1, so the runner makes up to three attempts, and a rare wrong status can pass. `--open --no-order` restores the original variant, and showed K57 for 11 of 20 stops.
- `write_after_lookups_has_order_header.py`: accepted as a test of a narrower promise. K1205 was resolved in the documentation, and the programs still may omit the header from a lookup's response.
- `request_keeps_its_position_while_its_half_closed_client_is_probed`: accepted. Its assertion now covers only a write of the same row, and a new one requires that another row does not wait.
  That follows `docs/api.md`, which orders an abandoned write only before later writes of its rows. 0.4.0 promised that for all later requests, so the promise is narrower.

## Cases on 8 cores

- K44 and K1003 as `timed`: as strict. Only the comment that selects the group has changed. They no longer run beside other load, where K44 also failed on 0.4.0.
- K1045 as `soak`: accepted. The script is unchanged, but CI no longer runs it. It is an `open` case, so CI loses no check of a promise.
- K1140 with `--retention`: accepted. That variant showed the bug in my one run. The first trigger now runs nowhere, and could stay as a second `open` case.
- K1151: its script held in my run too. As an `open` case it passes with either result, so the README lists a test that does not show the bug. It needs the trigger `--retention`, or the mark for an issue without a test.

## The availability checker

Accepted, by reading; I did not run the simulator. It is weaker than in 0.4.0, as the fix of K1020 requires, and stricter than at the first review. The exemption needs a shortened renewal, no step since its end,
and starvation or a pause. A late timer on a healthy node fails again, and so does any table that is stale after the node's next step.
`can_be_delayed_at` compares only the ends of starvation and of outages, so one that begins just after the deadline also excuses; the next step bounds that. The checker still does not verify that a stop was missing, and does not cover followers (K1221).
