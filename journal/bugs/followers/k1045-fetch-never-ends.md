# K1045: the fetch of a large, busy owner never ended

**Found by** a model that tested followers.

**Symptom.** A follower that was down for 10 s stayed stale, and its memory grew with each page.

**Cause.** Each page made the follower decode all earlier ones again. It also discarded the changes that were streamed meanwhile, so pages had to carry those too.

**Fix.** Pages are staged by id, with an index of the known dots. Streamed changes are staged like pages, and each request declares all later versions as known, so the rest only shrinks. After omitted changes, or if a dot of the last page is unknown, the follower asks again without that declaration. No frame has changed.

**Rejected.** Staging the streamed changes alone: at 9 MB/s, a round trip of 230 ms would still fill each page with new rows.

**What remains.** The upstream still scans the owner for each page of 2 MiB (U14).

**Tests.** `tests/soak/follower_never_ends_fetch_of_busy_owner.py`, `changes_during_a_fetch_need_no_page_unless_the_stream_omits_some`.
