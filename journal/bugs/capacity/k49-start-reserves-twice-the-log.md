# After a reboot no start succeeded, although the rows fitted

**Found by** a model that tested storage on 26a8a18.

**Symptom.** With 26 MiB of rows, a log of 31 MiB and an empty tmpfs of 64 MiB, every start exited.

**Cause.** A new table required twice the log's size, which includes superseded rows and is compressed.

**Fix.** The size is estimated from the log's current rows, and only decides whether to overwrite a previous table. The replay applies
deletes first, and reserves row by row if a batch does not fit.

**Cost.** None known.

**Test.** `reboot_cannot_start_although_the_rows_fit.py`.
