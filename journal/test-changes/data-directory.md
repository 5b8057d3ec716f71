# Tests changed with the fixes of the data directory

| Test | Change | Reason |
| --- | --- | --- |
| `packaged_agent_cannot_read_vmclock.py` | It runs `systemd-tmpfiles` with the package's file | Stricter. Any mention of the device in `packaging/` had passed |
| `repeated_backup_restores_the_first_copy.py` | It restores three times | Stricter. The restore's `mv` had the same mistake |
