# The time of a checkpoint's rewrite

`large_file_is_rewritten_only_once_it_exceeds_the_table` expects the node's jitter in one of its four times, since rewrites are now spread over a minute.

A model that did not write the change found it as strict: the comparison is still exact, and fails without the jitter. No test covers a file that falls below the table's size again.
