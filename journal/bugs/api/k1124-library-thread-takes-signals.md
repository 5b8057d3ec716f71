# K1124: the library's thread took a signal that the proxy had blocked, and ended it

**Found by** a model that tested the libraries.

**Symptom.** A C program opened the table and then blocked SIGHUP for `signalfd`. The next SIGHUP killed it.

**Cause.** A thread inherits its creator's signal mask, and the kernel delivers a process's signal to any thread that does not block it.

**Fix.** The reader starts both of its threads with all signals blocked but those of a fault, and restores the caller's mask.

**Rejected.** Blocking them at the start of the new thread leaves a window. A rule in the header would leave the default unsafe.

**Cost.** Two system calls for each start of a thread.

**Tests.** `new_thread_blocks_asynchronous_signals_and_the_caller_keeps_its_mask` and `tests/faults/api/library_thread_takes_blocked_signal_and_kills_proxy.py`.
