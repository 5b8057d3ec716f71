# K1079: `apply` refused a port whose value is null

**Found by** a model that tested the command line.

**Symptom.** Exit status 2, although `null` means absent in such a file.

**Cause.** `ports` went to the parser of the API unchanged, while `check` and `metadata` had their nulls removed.

**Fix.** `check` and `ports` share the function that removes them.

**Cost.** One copy of each `ports` object.

**Tests.** `null_port_is_absent`, and `tests/faults/api/apply_refuses_null_port.py`.
