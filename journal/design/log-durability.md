# The log against fsync(2) and rename(2)

**Problem.** Killing a process cannot test durability, since the page cache survives it. So the code was read against the
system calls' documented semantics. No test cuts real power; the simulator's disk model covers the format's torn writes.

| Semantics | Finding |
| --- | --- |
| `fsync` of a file does not make its directory entry durable | A replacement syncs the directory. **Gap:** ancestors were synced only if this run had created them, and systemd or an earlier, killed run usually has. Now all ancestors on the device are synced before `identity.json` is first written |
| `read` returns data that was never synced | **Gap:** after a kill between `write` and `fdatasync`, the next run replayed that frame and could serve it to peers before its own checkpoint was durable. Now the log and its directory are synced before replay |
| During `rename` both names may refer to the file | **Gap:** the next replacement truncated the temporary name, which after a crash on such a file system is the live log. Now it is unlinked and created exclusively |
| Writing and syncing an unlinked file succeeds | **Gap:** after `rm` or a restore over a running agent, writes were acknowledged and lost. Now each append compares the inode with the path's, fails on a difference, and the next write recreates the file |
| After a failed `fsync`, Linux may mark the pages clean, so a retry succeeds without writing | Already handled: the descriptor is dropped and the file is rewritten |
| `fdatasync` covers a changed file size | Relied on for appends |
| `rename` can succeed and the directory's sync fail | The write is reported as failed and may take effect, as documented |

The last two gaps have tests. The first two cannot be observed without a power loss.

`syncfs` would replace the walk over the ancestors with one call, but it waits for every other program's dirty data.
