# K341: a removal across a cut purged a live server

**Found by** a model that tested the new removals, which caused it.

**Symptom.** All peers gave fresh empty answers for up to 0.3 s.

**Cause.** An owner whose first write the remover had missed counted as a replacement, and a restarted peer extended the removal to its rows by their age.

**Fix.** That of [K340](k340-removal-purges-by-age.md): a removal purges only the copies that it names.

**Test.** `removal_across_cut_unroutes_live_server.py`.
