# K1126: a closed Go table could keep its thread and mapping for good

**Found by** a model that tested the libraries.

**Symptom.** 10 of 20 closed tables were never unmapped, in a program that kept a short string after each `Open`.

**Cause.** `mapping` had 8 bytes and no pointer, so Go's allocator put it in one block with other small objects. A cleanup runs only when the whole block is unreachable.

**Fix.** The shared waits of K1016 gave `mapping` a pointer, which keeps it out of such blocks. A comment now says that it needs one.

**Cost.** None.

**Test.** `tests/faults/api/go_close_leaks_table_beside_small_allocation.py`.
