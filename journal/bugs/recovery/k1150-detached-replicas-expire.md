# K1150: a lone survivor deleted the last copies after 60 s

**Found by** a model that followed the procedure for most servers lost.

**Symptom.** A backup that was restored 70 s later recovered nothing.

**Cause.** Without `members.json` the checkpoint's owners are detached, and those had a timeout of 60 s.

**Fix.** They stay for `retention`, like a dead member's rows. A write above the server's own limits no longer counts as a shortage of the table, which deletes them too.

**Tests.** `most_servers_lost_procedure_deletes_last_copies.py`.
