# A new column made larger logs of 0.2.0 unreadable

**Found by** the model that fixed [K133](k133-upgrade-discards-tables.md), in upgrades under load. No release had it.

**Symptom.** After the upgrade, each agent reported its log as corrupt from the first large transaction. Without a table or peers, the
later rows were lost.

**Cause.** Write times got a column in the middle of the compressed block, whose header has one length for each column. The released
log in the tests was too small to be compressed.

**Fix.** That column has no stored length and takes what the others leave, so a block of 0.2.0 is one in which it is empty. It costs
nothing. A first version also moved it to the end of the block, and a stop then took 2.2 s in `overloaded_links_delay_only_ordinary_changes`.

**Test.** `released_log_with_compressed_blocks_opens_whole`. Without the fix, an agent reports its log of 0.2.0 as corrupt.
