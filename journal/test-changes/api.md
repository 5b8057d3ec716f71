# Changed tests of the interfaces in 0.4.0

| Test | Old | New | Reason |
| --- | --- | --- | --- |
| `limits_filters_and_retries_follow_one_order_for_a_key` | A filtered order is a part of the unfiltered one at every size | Up to 256 admitted rows have exactly the order of a table with only them. Over 1,024 keep the old assertion. Limits and retries are now also checked with a filter | The old rule is the cause of [K76](../bugs/api/k76-filters-and-key-order.md) |
| `id_filter_follows_the_order_of_the_key`, `id_filter_changes_key_order.py` | The rows with an id follow the unfiltered order of a large region | They follow the unfiltered order from before the other rows existed (`order_of_the_rows_with_one_id_does_not_depend_on_other_rows`, `other_ids_change_key_order.py`) | The same |
| `bad_parameter_path_or_method_gets_an_error_object` | `?ap=web` names an "unknown field" | It names `unknown query parameter "ap=web"` | One check for all endpoints |
| `group_writable_table_fails_the_start_and_is_kept` | The start fails, and the file is unchanged | The start continues in the same inode, with the mode 0640 | The refusal was a crash loop on Kubernetes |
| `a_stale_answer_has_an_extended_error_and_a_fresh_one_has_none`, and the audit's DNS recorder | A stale NXDOMAIN has error 19, and 14 is wrong | It has 14, and 19 is wrong | RFC 8914, section 4.20 |
| `an_unpublished_table_gives_servfail_and_a_published_stale_one_follows_stops` | An SRV query for `shop` is dropped | It gets SERVFAIL, and one for `shop._proxy` is dropped | RFC 8906 |
| The example proxy's tests | `Shop.example.com` reaches `shop` without a flag | With `--domain example.com` | Other domains are refused |
