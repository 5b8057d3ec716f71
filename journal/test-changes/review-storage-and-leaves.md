# Review of the tests changed for the data directory and for leaves

By a model that did not write the changes.

## The data directory

**`packaged_agent_cannot_read_vmclock.py`: stricter.** The original passed on any mention of the device in `packaging/`. The replacement applies the package's `tmpfiles.d` line to a file of mode 0600.
It passes on the new programs. It does not run the udev rule.

**`repeated_backup_restores_the_first_copy.py`: stricter.** The assertion is the same, and the runbook's restore runs three times. It passes on the new programs.

**`tests/soak/features/write_rules.py`: stricter in effect.** Both versions fail a refusal without a cause, and only the label K902 is gone. This was read and not run.

**`revert_by_actor_misses_overtaken_transaction.py`: as strict, but no longer in CI.** The trigger and the assertion are unchanged, and with the larger history it still fails on 0.4.0, at the 15th attempt.
The larger history only avoids a documented refusal. `history_differs_from_order_of_versions.py` checks reverts by actor against a model in CI, and asserts that changes were overtaken. It does not check a peer's routes.

## Leaves

**`concurrent_leaves_fail_on_healthy_network.py`: stricter.** It keeps the exit status 3, and adds the command's status and the remaining members. The dropped restart only served the message. It still fails on 0.4.0.

**`reboot_after_leave_counts_departed_servers.py --peer-down`: the same assertion with a narrower trigger, which is justified.** The original's last leave is now refused by design. The replacement fails on 0.4.0,
with stored counts of 5, and passes on the new programs. It no longer has a survivor that has missed the leaves. In one separate run, four of seven servers left while one was down.
After a reboot, that server and one other survivor were ready in 13 s.
