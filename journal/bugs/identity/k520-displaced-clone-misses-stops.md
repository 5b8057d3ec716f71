# K520: a copy of a server stays fresh without links after the original resumes

**Found by** a model, in simulator seed 281015253 of 4a2b9fb. Another model traced it. It was not run on real agents.

**Symptom.** A clone joined while its original was paused. When the original resumed, the clone missed another server's writes for over 2 s, with a fresh table.
In a scripted run it routed to an instance 2 s after its stop. Only the clone was late.

**Cause.** A peer keeps one link for each name. The original's new connections replace the clone's. `is_preferred_connection` then closes each new connection of the clone
until `SIMULTANEOUS_DIAL_WINDOW`, 2 s, has passed, so that the two do not displace each other before an exchange of records. The clone is fenced only after both have
superseded the other's record, which needs a link on each side. Until then it renews its table. In scripted runs it was fenced up to 2.2 s after the resume in one region,
and up to 7 s in several, where changes mostly still reached it in time.

**No fix was tried.** The window ended a livelock of namesakes in 09c9503.

**Test.** `clone_shows_a_stop_or_is_fenced_within_two_seconds_after_the_original_resumes` is expected to fail, and does in 48 of 48 seeds.
