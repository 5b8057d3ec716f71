# Sending a large transaction before applying it

## Problem

On a machine 1.7 times slower than usual, the audit found P3 violated for all 124 sampled rows of a write of 250,000 rows (4.6 MB). Usually the last row takes 0.55 s
after the reply. On busy cores each node had the last part just when the node above it had finished applying, so the delay was the tree's depth times the time to apply.

The protocol thread alternates between a slice of 1,000 rows and one poll of the transport, which sends one burst of at most half the window. An acknowledgement
that arrives during a slice is read after it. Once a slice exceeds the local window's allowance of 2 ms, the window takes it for a queue and shrinks, to bursts
of 10 to 30 kB. A slice is 18 kB of the transaction, so the transfer ran at the pace of the slices. That is a cliff, which a fast idle machine stays above.

Wrong guesses: a stall on the disk, and a fallback to sync. No small change was late, and no replica merged a page of that owner.

## Options

The figure is the time from the first to the last part at the owner's parent, beside the owner's time to apply. Other work kept the load at 50 to 77 on 32 cores.

| Option | Transfer | Apply | Result |
| --- | --- | --- | --- |
| Before | 2.8, 4.9 and 3.6 s | 2.6, 3.9 and 3.2 s | |
| A `release` agent | | | The audit's p99 was 2.8 s, against 3.2 s |
| The transport extends a poll by the time of the preceding slice, or four times that | 4.3, 3.8, 7.8 and 4.1 s | 4.8, 5.2, 7.5 and 4.5 s | Lost. Any datagram or query ends the poll, and the next slice follows |
| Slices 25 ms apart while parts wait for a neighbor in the region | 0.6 and 0.5 s | 4.1 and 5.1 s | Chosen |

The spacing begins once a backlog has moved. It ends after 750 ms, or 100 ms without progress, so a slow child delays its parent's table by less than that, and a paused one not at all. Links between regions are exempt: they have
no such window (0.2 s in the same runs), and a backlog there can last for minutes.
