# K410: a start overwrote its mutes on a running peer

**Found by** a model that tested the fixes of [K3](k3-mute-passes-all-checks.md) and K323.

**Symptom.** A server lost its disk and started while one seed's agent restarted. It routed to the owner that it had muted, although another peer had its mutes.

**Cause.** The restarted seed's map had no mutes. The start joined with that map and issued a record without them, which replaced the holder's copy.

**Fix.** The mutes in a record merge by their own sequence. A peer that has later ones than a new process's record keeps them and floods its entry. An entry
that has only later mutes counts as new, so it reaches the owner. The owner adopts and saves them at any time, which also covers a holder that returns after
the start. The mutes of a removed server are neither kept nor adopted.

**What remains.** Digests do not cover mutes, so a lost flood is repaired only by the owner's next start. Repeating it for each record was rejected: a server
with over 64 mutes omits them from every record. Peers keep that server's last shorter list, and a disk loss recovers that one.

**Cost.** One flood from each holder after such a start. A ready agent checks four times a second for mutes to save.

**Tests.** `start_overwrites_mutes_on_running_peer.py` and `late_holder_drops_mutes.py` fail without the fix. `--removed` covers the removal.
