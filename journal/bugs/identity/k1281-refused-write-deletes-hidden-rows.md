# K1281: a write that could never fit deleted hidden rows

**Found by** a model that tested the fix of K1148.

**Symptom.** A removed server returned with its disk, and its rows were gone.

**Cause.** Every refusal for a limit made successors delete their hidden rows.

**Fix.** A refusal does so only if their rows or estimated bytes cover the excess. A committed change that does not fit still does.

**Tests.** `refused_write_deletes_rows_of_returning_server.py`.

**What remains,** by a model's reading. The check covers only the first exceeded budget, and takes a hidden row for one of average size. So a write can still delete the rows and be refused.
A write that can never fit also uses up the interval of `request_space`, which can delay the request for a committed change.
