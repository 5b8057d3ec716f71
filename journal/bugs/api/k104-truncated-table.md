# K104: truncating the table gives SIGBUS

**Found** by a model that listed the documented limits. It is open, and no fix was built.

**Cause.** The kernel signals every access to a mapping beyond the end of its file. Only root and the agent's user can truncate the table.

| Option | Defect |
| --- | --- |
| Check the size before a lookup | A system call for each lookup, and the truncation can follow it |
| `F_SEAL_SHRINK` | Only a memfd can be sealed. It has no path, so neither readers nor the next agent could open it |
| A file mode without write permission | Root ignores it, and the next agent must open the file for writing |
| A handler that maps zero pages over the table | It would work for readers, but the library would take over a signal of the whole proxy, which Rust, Go and JVM runtimes also handle |

**Test.** `truncated_table_kills_reader.py` is expected to fail.
