# Scripts of leaves

## `concurrent_leaves_fail_on_healthy_network.py`

With `--all` no server remains, so the script no longer restarts a server whose leave has failed in order to list the members in its message. The verdict is stricter:
besides exit status 3 of each agent, each command must succeed, and the remaining servers must list only themselves. The fleet, the timing and the five attempts of the first case are unchanged.

## `reboot_after_leave_counts_departed_servers.py --peer-down`

The second survivor was down during the leaves, so the last one had one holder beside a dead member. Since the fix of K1102 that leave is refused, and the script had no verdict.
The survivor is now killed right after the leaves. The first one still has no neighbor when the leavers' heartbeats expire, and the assertion is the same.
