# K402: a warning panicked on a closed pipe

**Found by** a model that tested the fix of K87.

**Symptom.** `zroute instances 2>&1` into a closed pipe exited with 101 instead of 1 if the listing lacked an owner.

**Cause.** `eprintln!` panics if its write fails.

**Fix.** All warnings and errors of the command line ignore that failure. It costs nothing.

**Test.** `tests/faults/api/listing_warning_panics_on_closed_pipe.py`.
