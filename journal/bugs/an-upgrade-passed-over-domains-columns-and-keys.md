# An upgrade passed over unused domains, generated columns and partition keys

Found by the tester of the operator's tools, a model. **The partition key is open, and so are three variants below.**

**How it showed.** Each had SQL that 0.4.0 misread, and `upgrade` said nothing. A later table of the domain admitted a bad row, and its dump restored empty. The generated column gave new rows a wrong value. The key sent rows to a partition that a restore then left empty.

**Cause.** `upgrade` looked only at indexes and checks, and found a domain's checks by their copies in tables.

**Fix.**

- A domain that no table has takes the new rules at once. One that only temporary tables have is renewed like any check.
- A generated column takes the new rules, and is named. Its old rows keep their values until the operator updates them, since an `UPDATE` by the command would run the owner's triggers as a superuser.
- A misread partition key is only named, which is no fix. To renew it, rows would have to move between partitions in the same commit, and nothing can do that beside writers. There was no time to build it.

**Variants.** The tester of this fix, a model, found four. Their tests are in `backup`.

| variant | outcome | test |
|---|---|---|
| A publication's row filter was passed over | It is renewed | `an_upgrade_renews_or_names_a_misread_row_filter.py` |
| A domain that only a cast in a check or an index uses counted as unused. Its renewal made old rows fail every update | It is no longer renewed, so those rows work again. Their dump still restores empty | `an_upgrade_names_a_table_whose_check_casts_to_a_renewed_domain.py`, marked |
| A domain in use that reads alike so far keeps its old rules, which differ for a later column of another collation | Not tried. To renew each such domain would fail the open writers of all its tables | `an_upgrade_renews_a_used_domain_for_columns_of_another_collation.py`, marked |
| A materialized view above a renewed view is not named | Not tried, for lack of time | `an_upgrade_names_a_materialized_view_above_a_renewed_view.py`, marked |

**Cost.** None for a commit or a read.

**Tests.** In `backup`: `an_upgrade_renews_the_check_of_a_domain_that_no_table_uses_yet.py`, `an_upgrade_renews_or_names_a_misread_generated_column.py`, `an_upgrade_renews_or_names_a_misread_partition_key.py`, and `an_upgrade_renews_a_generated_column_and_an_unused_domain.py`.
`a_table_with_a_misread_partition_key_restores_from_a_dump.py` is marked.
