# K710: a fenced process left its writes with one peer

**Found by** simulator seed 7053650, and not run on real agents.

**Cause.** A fenced process exited once one peer had its dots. That peer was in another region than the owner, so it passed them on only by anti-entropy, every 2 s.
It was cut off after 1 s and then lost its disk, although two other peers had been in reach of the fenced process. The writes remained only on the disk of the exited host.

| Option | Result |
| --- | --- |
| Always require two holders, as a leave does | Not built. With one peer in reach, the exit would take the whole timeout of 10 s and report no confirmation |
| Wait up to 2 s for a second holder, only if a peer has lacked dots | The test still failed: the first holder had fetched the write just before the fence |
| A fenced process always waits up to 2 s, and a refused start if a peer has lacked dots | Chosen |

With only one peer in reach for those 2 s, its loss is still [K27](k27-every-copy-destroyed.md).

**Test.** `fenced_process_offers_its_write_to_a_second_holder` fails on P1 without the fix.
