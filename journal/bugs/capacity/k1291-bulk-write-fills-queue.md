# A bulk write fills the queue of a slow link within a region (K1291)

**Found by** a model that tested the fix of K1071. **Open.**

**Symptom.** One write of 5 MB through 2 Mbit/s with an unlimited queue delays small stops by 4 to 9 s, as in 0.4.0. If the receiver also stalls, that showed in four of four runs, against none of three before the fix.

**Suspected cause.** The window never drains the queue, so its least round trip adopts it. The allowance for lateness lets it grow further.

**Test.** `tests/soak/bulk_write_fills_queue_of_narrow_link_inside_region.py`.
