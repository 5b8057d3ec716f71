# A receiver's cost with writer ids

`cargo run --release -p zroute-proto --example receiver` with fat LTO, on an otherwise idle virtual machine with 32 AMD EPYC cores. 989613b5 and e823091a took turns,
three times each. The figures are nanoseconds per row: the median, and the range.

| Case | 989613b5 | e823091a |
| --- | --- | --- |
| First load | 1,442 (1,079 to 1,675) | 1,272 (1,245 to 1,477) |
| Steady changes | 6,166 (4,147 to 6,216) | 5,592 (4,171 to 6,021) |
| Bulk change of one owner | 1,007 (991 to 1,062) | 1,099 (797 to 1,260) |
| Bulk change of all owners | 1,179 (1,101 to 1,290) | 1,308 (1,048 to 1,354) |
| The same again | 999 (953 to 1,258) | 1,282 (982 to 1,317) |
| Table after the load, MiB | 41.6 | 44.8 |

Runs of one commit differ by up to half, so this shows only that the steady path has no large loss. The medians of the bulk cases are 9 to 28% higher, which
needs more runs and a profile. The table's 8 bytes per row are probably the writer id: this workload had no write times, which took the same field in real fleets.

It predates the stop summaries, and measures no socket.
