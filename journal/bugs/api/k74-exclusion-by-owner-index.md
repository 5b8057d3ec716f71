# `pick_next` excluded the wrong instance

Found by a model that tested the library on real agents.

After a table replacement, `pick_next` returned the failed route, and left out another server's instance with the same ID.
A route named its owner by an index that is valid in one table only, and only until a purge frees it.

Each read now compares the name at that index with the route's node, and searches the owner table if they differ. `zroute_route` already
had the name, so the C interface is unchanged. The cost is one comparison for each excluded route, or a pass over the owners if its server is
hidden or has another index.

Tests: `route_of_another_table_excludes_the_instance_of_its_node` and `pick_next_excludes_wrong_instance_after_table_replacement.py`.
