# `status` named no cause for an unready agent

**Found by** a model that tested the operator's procedures.

**Symptom.** New servers of which none had `bootstrap` waited without a warning. A server that had rebooted during a cut had none either,
and `explain` said there that a running app was never written.

**Cause.** The only warnings of a start were failed connections. `explain` doubted its table only for owners that it knew by name.

**Fix.** `status` names each wait without a timeout: the name, a holder, the first member of a fleet and the quorum. An explanation
says whether the table is stale or incomplete. The cost is that field in the API.

**Tests.** `status_names_no_cause.py` and `new_servers_give_no_quorum_to_a_member_that_is_cut_off`.
