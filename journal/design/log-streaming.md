# The log in pages

## Problem

An owner of 220,000 rows of 1 KiB took 766 MiB to restart. It read the whole file, decompressed the checkpoint, kept every
later transaction, and built a private table so that lookups would not see the replay. Its first checkpoint then held the rows
four times: copied, sorted, serialized and compressed.

## Options

Only the chosen ones were built.

| Option | Verdict |
| --- | --- |
| Map the file | It hides the memory from `RLIMIT_DATA` without saving it, and a read error becomes `SIGBUS` |
| A private table of rows without metadata | Ids, apps and checks alone can take 110 MB |
| Replay into the shared table in order | Lookups would see rows that a later frame stops |
| Two passes: find each key's latest version, then write only those | Chosen. It decompresses the log twice |
| The log thread reads the rows through a table reader | A reader sees only the routed rows |
| Checkpoint pages as for peers, by version | Each page scans the owner |
| A sorted list of ids, and one page for each write | Chosen. Transactions already wait for a checkpoint, so the rows do not change |

A checkpoint's first frame lists all of its versions, and frames follow until each has its entry. So a small checkpoint has the
bytes of format 1, and one decoder reads both. A new epoch restarts the checkpoint, and pages of a recovery are dropped until it
ends.

If the previous table is ahead of the log, the table stays and the log's entries go through the recovery rule. Otherwise the log
overwrites whatever differs.

## Measurements

`cargo test -p zroute --test promises largest_owner -- --nocapture`, in the test profile at a load average near 50.
The first run kept each id of a checkpoint in an allocation of its own.
The figure is the highest sampled `RssAnon` of four agents, with 250,000 rows of 1 KiB and 512 MiB of `RLIMIT_DATA`.

| The owner restarts with | MiB, first run | MiB, second run |
| --- | --- | --- |
| Its log and its table | 22 | 13 |
| Its log alone | 26 | 18 |
| Its table alone | 25 | 16 |
| Neither | 54 | 54 |

## Open

- A frame is one group commit, which can hold all 192 MiB of waiting writes.
- A log of format 1 is read in one piece, once.

## The memory of stalled watchers

`stalled_watchers_stay_within_the_documented_memory` once took 175 MiB against its bound of 173. Two things were outside that
bound. The test's writes cause checkpoints, whose copies cost about 7 MiB more than pages do: 160 to 163 MiB before and 151 to
163 after, in eight runs each. And the changes that wait for the watch thread were limited only by their number. With that
thread at nice 12 on a loaded machine, a run took 165 MiB. They now count toward the watchers' 64 MiB.
