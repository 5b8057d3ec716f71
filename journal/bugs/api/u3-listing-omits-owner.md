# U3: a listing omitted an owner that was hidden while it streamed

**Found by** a model that read the code.

**Symptom.** The stream ended regularly, and its header did not name the owner.

**Cause.** The header is written before the owners are read.

**Fix.** Each batch reports the unreadable owners that have a matching row. The stream breaks at its end if the header lacks one of them.

**Rejected.** HTTP trailers: most clients drop them.

**Cost.** A client must repeat such a listing.

**Tests.** `listing_omits_owner_that_is_hidden_while_it_streams.py`.
