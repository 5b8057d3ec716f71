# K1007: the packaged agent could not open `/dev/vmclock0`

**Found by** a model that read the kernel's driver.

**Symptom.** The agent did not detect the restore of a snapshot, so K604 applied to it.

**Cause.** Linux gives the device the mode 0600. The unit's `DeviceAllow=` only extends a cgroup's filter.

**Fix.** A udev rule gives the group `zroute` read access when the device appears. A line of `tmpfiles.d` does so at the installation, and on a host without udev.
Either alone misses a case: the rule an existing device, and the line a driver that loads after it has run.

**Tests.** `packaged_agent_cannot_read_vmclock.py` and `tests/operator/check-package` run `systemd-tmpfiles` on a file with the device's mode. The udev rule is only checked to be installed, and nothing was run in a guest.
