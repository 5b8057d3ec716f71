# K1147: a deleted checkpoint was not written again in a quiet fleet

**Found by** a model that deleted the files, as the manual allows.

**Symptom.** After a reboot and a lost disk, a row was lost.

**Cause.** Only a write noticed the deletion.

**Fix.** After a second without a write, the thread checks that its file exists. If not, the node starts a new one, as after a failed write.

**Options.** `inotify` would save the wake-up, but a host limits its instances.

**Cost.** One `stat` a second in a quiet fleet. A shutdown within about 2 s of the deletion still leaves no checkpoint.

**Test.** `deleted_checkpoint_is_not_written_again.py`.
