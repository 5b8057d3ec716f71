# A first merge does not end while its owner writes quickly

**Open.** Reasoned by the model that wrote [the pages](../../design/snapshot-streams.md#open). Another model showed it in the simulator, with pages of 32 KiB.

**Symptom.** A node without a table keeps a healthy owner masked for as long as that owner rewrites over one page of rows in each round trip.
With pages of 2 MiB and 280 ms, that is 7.5 MB/s from one server, or about 7,000 changes a second with the largest metadata. Fewer suffice on a slow link.

**Cause.** The last reply must hold all remaining entries, and a fetch has one page in flight. Flooded transactions do not help, since they apply only once the merge has entered their epoch.

**Options, none built.** Larger pages or several in flight only raise the rate at which it happens. The cure is to let the last reply omit recent versions, and to complete it from the flooded
transactions. That changes the merge on which P2 and P5 rest, and the transactions of a whole load do not fit the memory budget.

**Test.** `first_merge_ends_while_its_owner_writes_over_one_page_per_round_trip` is expected to fail.
