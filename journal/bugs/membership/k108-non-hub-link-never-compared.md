# A region linked through a non-hub never repaired a missed stop

**Found by** a model that checked recorded requests against the promises.

**Symptom.** In a partial cut only a non-hub of nrt reached syd, and only syd reached iad. An owner in iad stopped an instance during a cut of 3 s.
All of nrt gave it as a fresh route 125 s later.

**Cause.** Repair did not follow the paths that flooding uses. A non-hub compared version vectors only within its region, and a node
reported its merges to another region only for its own region's owners, not for those that it relays.

**Fix.** Every node compares over its links to other regions, so no working link is left out. Reports of merges cross a link for every owner
whose items that link floods. The first change makes repair certain. The second makes it prompt, since a hub picks a given one of 34 links only about every 100 s.

**Cost.** None in a healthy fleet, which has neither such links nor relays.

**Tests.** `tests/faults/membership/region_linked_through_non_hub_never_repairs_stop.py` and `missed_stop_reaches_a_region_over_its_only_link_whichever_node_has_it`.
