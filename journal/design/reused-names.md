# Reused names

**Problem.** A new server under an old name met its predecessor's history whenever a copy outlived the fleet's knowledge of it. Eight bugs had that cause.
Three rules were to prevent it, and each had gaps: pages expired by the wall clock, detached replicas after 60 s, and a removal named only the writers that still held something.
The first two also lost data (U6, K1150).

**Decision.** One record says what a new server does not inherit: the removal. It names every writer, a purge makes one too, and the server that accepts it adds the version
from which on its writes supersede the hidden ones. No copy needs to expire then, so both timeouts and the checkpoint's clock (K1005) are deleted.

| Option | Why not |
| --- | --- |
| Put the removed dots into the successor's base | A base needs the records of its writers, which the purge has deleted. Release 0.4.0 refuses such a record |
| A generation number, with which every node drops the earlier history | A removal may be a mistake, or concern a server that runs across a cut (K340, K351). A peer of 0.4.0 would keep the dots, and each start would wait for it as a holder |
| Hide everything below one version, in place of a list | It hides a concurrent history that the remover never saw. Used only beyond 1,024 writers |
| Ignore every hidden stop and delete | A removal can arrive after the successor's writes, and the predecessor's stop may then be the later one |
| Flood a removal at each purge | After a cut longer than `retention`, each side would remove the other. An owner that then lost its disk would hide rows that its own side holds |
| Let tables expire like pages (K1107) | A fleet that was stopped for `retention` would lose its copies |
| Delete hidden rows at once (K1105, K1148) | The predecessor may return. They go when their space is needed, which a peer reports by a routed extension |

None of these was built.

**Compatibility.** The successor's version is an entry of the removal under a reserved writer id, which 0.4.0 merges and ignores. The hash of the registers still covers the conflicts
that the removal excuses, so both releases agree on it. A node of 0.4.0 still shows those conflicts, and keeps other entries of a removal above 1,024 writers.

**Cost.** A removal takes about 17 bytes for each writer of the name, in each of its link records. `members.json` has up to 1,024 purged names. A detached replica stays for `retention`, counted anew at each start.

**Weaker than before.** If every node has forgotten a name, after 1,024 later purges or because the purge preceded 0.5.0, an old backup of any node is a late holder of it. The page's expiry prevented that.
Keeping the expiry for this case would let a wrong clock discard the last copy again.

**What failed.** A remembered purge first reached the new server only by anti-entropy, after its first write. That write then preceded the hiding, and the old replacement of all rows made it a conflict.
The answers of the holders, which precede a fresh table, now carry it.

**Wrong guess.** K1151's script and K1140's first trigger had stopped failing, which looked like a fix. Since 7de66584 a shortage no longer purges a server that has left, so they only lacked their purge.
