# K198: a longer path counts as congestion (open)

**Found by** a model that tested the fixes for overload. It also shows without them.

**Symptom.** When a one-way delay rises from 50 to 300 ms, with 20 ms of jitter, 2,000 changes/s of 800 bytes take 4.2 to 4.7 s at the 99th percentile.
With 300 ms from the start they take 0.33 s.

**Cause,** from the code: `estimate_queue_delay` accepts a new base delay only after four intervals that differ by at most 1 ms. No fix was tried.

**Test.** `tests/faults/increased_path_delay_is_treated_as_congestion.py`, expected to fail.
