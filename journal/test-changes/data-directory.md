# Tests changed with the fixes of the data directory

| Test | Change | Reason |
| --- | --- | --- |
| `packaged_agent_cannot_read_vmclock.py` | It runs `systemd-tmpfiles` with the package's file | Stricter. Any mention of the device in `packaging/` had passed |
| `repeated_backup_restores_the_first_copy.py` | It restores three times | Stricter. The restore's `mv` had the same mistake |
| `tests/soak/features/write_rules.py` | A refusal after a clock step is no longer reported as K902 | Stricter. It is now a violation like any other |
| `revert_by_actor_misses_overtaken_transaction.py` | Its history has 256 MiB, and it is in `tests/soak` | No run had got beyond the first attempts. The 300 exceed the default history, whose start is rightly a gap, and take minutes. `history_differs_from_order_of_versions.py` checks the same in CI |
