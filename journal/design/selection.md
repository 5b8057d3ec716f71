# Filters and the order by key

## Problem

Proxies could not pin a request to a release or keep a user on one instance. `Order::Stable` differs between agents,
because it uses owner indexes and the file's random seed. An order that all nodes share can use only node names, ids and
weights, and the trie is indexed by none of them in a way that two tables share.

## Options

Times are medians of a pick on a 32-core machine with a load average of 50 to 80 (`examples/selection.rs`).

| Option | Keys moved | Cost for 100,000 instances |
| --- | --- | --- |
| Rendezvous hashing of every row | The minimum | 132 µs in 35 regions, 5.9 ms in one |
| Rendezvous of owners by total weight, then of the owner's rows | Up to twice the minimum, also for an app of ten. Calculated for two nodes of five: 14.4% instead of 10% | 9 µs in 35 regions, 189 µs in one |
| A ring or a Maglev table (not built) | Near the minimum | Needs an index in the file that every commit updates, or a rebuild in each reader after each change |
| The first up to a fixed size, the second above (not built) | Almost all keys when an app crosses the size | As the second |
| **The same with a threshold for each key, between 256 and 1,024** | Measured: 1.0 times the minimum at 10 and 256 instances, 2.3 at 900, 1.7 at 3,000 | As the second |

The second option first seemed to rule out filters, since an owner's total weight includes rows that a filter rejects.
Shifting each owner's exponential scores, so that their minimum is the owner's own variate, gives a complete weighted
order. Filters, limits and retries are then all "the first rows of that order that match", and the first option is the
same code with a shift of zero.

Without a key, a pick first draws up to 32 rows by weight. With a tenth of the rows matching, that takes 1 to 4 µs in any
shape, against up to 5 ms for the scored order. Skipping the logarithm for rows that cannot be first changed one owner's
time from 5.6 ms to between 3.9 and 5.2 ms, which is close to the noise. The rest of the profile is flat: loading and hashing each id.

## Lookups without a filter

They take the same path as before. Over HTTP, in six alternating pairs of closed-loop runs, release 0.1.0 answered 44,000 to
60,000 requests/s and this version 41,000 to 63,000; this version was ahead in four pairs.

## What remains slow

One owner with 100,000 instances of an app costs a keyed pick all of its rows. A filter that matches nothing reads the
whole app. Both would need a second index in the file. HTTP gives the lookup thread a budget of 4,096 rows and owners, and
moves larger selections to another thread. While one owner rewrote its 100,000 rows, such lookups took up to 0.45 s, with a
median of 7 to 13 ms. The likely cause, not confirmed, is that the writer reuses memory during the read, which then restarts.
