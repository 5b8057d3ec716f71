# A stale 404 of `/v1/hosts` equalled a fresh one

**Found by** a model that tested followers on 0.4.0.

**Cause.** Only the body of a 200 had the field `stale`.

**Fix.** The bodies of the 404 and the 409 have it too, and their message says so, which is all that the command line prints. The status and the code stay, since clients match on them.

**Test.** `stale_unknown_host_has_no_mark.py`.
