# A restart in another region gave fresh empty answers

**Found by** two models that tested the programs.

**Symptom.** An agent restarted with a corrected `region`. For 130 to 290 ms every peer answered that its running app had no instance.

**Cause.** Peers added the member as a new one, which counts first as dead and then as having no rows.

**Fix and cost.** The member [keeps its state](k4-region-change-deletes-rows.md), so the restart changes no route.

**Tests.** `restart_in_another_region_changes_no_route_and_leaves_no_empty_region`, and
`tests/faults/identity/region_change_gives_fresh_empty_answers.py`.
