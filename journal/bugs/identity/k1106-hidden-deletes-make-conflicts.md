# K1106, K1140: a purged predecessor's deletes made conflicts of its successor's rows

**Found by** two models that reused a name after a purge.

**Symptom.** When a checkpoint or an absent peer brought the removed history back, all instances of the new server were unrouted.

**Cause.** The successor's base lacked the purged dots, so their replacement of all rows was concurrent. A hidden stop of the same id had that effect too.

**Fix.** The [removal](../../design/reused-names.md) records the successor's next version, and writes from there on supersede all hidden changes.

**Tests.** `checkpoint_of_purged_server_unroutes_its_successor.py`, also with `--stop`, and `purge_after_refused_write_makes_conflicts_of_successor.py --retention`.
