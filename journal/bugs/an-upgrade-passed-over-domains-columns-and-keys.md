# An upgrade passed over unused domains, generated columns and partition keys

**What this page leaves open was [closed in 0.5](../what-an-upgrade-leaves-behind.md).**

**The move of rows that this page describes was [taken out](an-upgrade-fired-an-owners-trigger-as-the-superuser.md).** A partition key with rows in the wrong partition is only named, and its tests are marked.

Found by the tester of the operator's tools, a model. **It is open for some partitioned tables.**

**How it showed.** Each had SQL that 0.4.0 misread, and `upgrade` said nothing. A later table of the domain admitted a bad row, and its dump restored empty. The generated column gave new rows a wrong value. The key sent rows to a partition that a restore then left empty.

**Cause.** `upgrade` looked only at indexes and checks, and found a domain's checks by their copies in tables.

**Fix.**

- A domain that no table has takes the new rules at once. One that only temporary tables have is renewed like any check.
- A generated column takes the new rules, and is named. Its old rows keep their values until the operator updates them, since an `UPDATE` by the command would run the owner's triggers as a superuser.
- A table takes the new rules for its key when its last partition is detached. So one transaction detaches all and attaches them again, which validates their rows. If that fails, another also takes all rows out first, and puts them back. Both work as the table's owner.
- That is not tried where a move would have other effects: beside a trigger, a foreign key, a publication, an index on an expression, or a routine or type of a user's. Such a table is only named, which is no fix. So is one with a row that no partition would take.

**Variants.** The tester of this fix, a model, found most. Their tests are in `backup`.

| variant | outcome | test |
|---|---|---|
| A publication's row filter was passed over | It is renewed | `an_upgrade_renews_or_names_a_misread_row_filter.py` |
| A domain that only a cast in a check or an index uses counted as unused. Its renewal made old rows fail every update | Each check that casts to it becomes `NOT VALID`, then the domain is renewed, and then they are validated. If an index, a key, a generated column or a function that stored rows rest on casts to it, the domain keeps its rules and is named. The checks then stay `NOT VALID`, so a dump adds them after the rows. It cannot build such an index over a bad row | `an_upgrade_names_a_table_whose_check_casts_to_a_renewed_domain.py`, `an_upgrade_keeps_the_rows_that_rest_on_casts_to_a_misread_domain.py` |
| A domain in use that reads alike so far keeps its old rules, which differ for a later column of another collation | A domain of text takes the new rules with all copies of its checks, if each reads alike. So no writer need notice, and none fails | `an_upgrade_renews_a_used_domain_for_columns_of_another_collation.py`, `an_upgrade_renews_routines_and_domains_beside_open_transactions.py` |
| An unused domain was passed over if its name was part of a word in a function. The next tester found this | It is renewed | `an_upgrade_renews_an_unused_domain_whose_name_is_in_a_functions_text.py` |
| A materialized view above a renewed view is not named | It is named, however many views lie between | `an_upgrade_names_a_materialized_view_above_a_renewed_view.py` |

**Cost.** None for a commit or a read. An open change of such a domain's table may get 40001.
Beside two steady writers, the move of 20,000 rows failed, and `upgrade` named the table after 89 s. No request failed and no row was lost, but requests were held up. A second run without writers moved the rows.

**Tests.** In `backup`: `an_upgrade_renews_the_check_of_a_domain_that_no_table_uses_yet.py`, `an_upgrade_renews_or_names_a_misread_generated_column.py`, `an_upgrade_renews_or_names_a_misread_partition_key.py`, and `an_upgrade_renews_a_generated_column_and_an_unused_domain.py`.
For the key: `a_table_with_a_misread_partition_key_restores_from_a_dump.py` and `an_upgrade_moves_the_rows_of_a_misread_partition_key.py`. `a_table_with_a_trigger_and_a_misread_partition_key_restores_from_a_dump.py` is marked.
