# Survivors list a dead owner's rows differently

**Found by** a model that reviewed the documented limits.

**Symptom.** Two connected servers have equal digests. One lists a dead owner's rows. The other lists none, after it has rebooted, or has
muted and unmuted that owner. Neither routes them.

**Cause.** A node lists an owner's rows only if it knows that it has never shown later versions. A mute discarded that knowledge, and a
reboot loses it with the table. Only the owner's answer restores it.

**Fix.** A mute [no longer affects the replica](../membership/k1-mute-blocks-repair.md), so an unmute lists the rows at once.

**What remains.** The case of the reboot. Take two runs: in one, the node alone received and showed the owner's last write before both
failed; in the other, that write never happened. Afterwards every survivor has the same state in both, so a node that lists the peers' rows in the second run
shows a version going backward in the first. Listings could agree only if no node listed a dead owner's rows, which an operator needs
in order to start those instances elsewhere, or if replicas wrote every version to disk before showing it. Neither was built.

**Test.** `tests/faults/api/dead_owner_rows_are_not_listed.py`, which holds with `--mute` and is expected to fail without.

**Review by another model.** The argument holds, and also covers a server with a new name: an earlier process of that name may have joined through the dead owner alone, and then lost its disk.
It does not cover a clean shutdown, at which a node could write to disk what it has shown. That was not built.

**The omission is reported.** Such a listing looked complete, so an operator could conclude that the dead server had no instance to start elsewhere. Every listing now names
the owners that it leaves out, for any reason, in a header, and `zroute instances` warns and exits with 1. `incomplete_listing_looks_complete.py` failed before.
The header precedes the rows, so it lacks an owner that is masked only while the listing streams. Breaking the stream then would make large listings fail whenever any server restarts.

**A clean shutdown** now records what was shown, in the [checkpoint](../../design/checkpoint.md#listing-a-dead-owner). The script holds with `--clean`. A crash remains, for the reason given there.
