# A restore computed stored values again

Found by the tester of the operator's tools, a model. It is in 0.5.0. Class S1, and S5 for the check.

**How it showed.** A generated column had a case-insensitive pattern, and called a function that had since been replaced. `restore` and `upgrade` gave all old rows the new function's values. A valid check that used `now()` came back `NOT VALID`.

**Cause.** The search for rows that an older release had misread took any row for one that differed from its expression. It also computes outside of a session, where it is the year 2000.

**Fix.** One pass, `Fit::of_rows`, computes each row by both releases' rules. A column is computed again only if some row fits the older rules alone, and no row fits neither. That holds for a column that still has the older rules too.
A check that seems broken is validated in a session of its owner, before it is left `NOT VALID`.

**What is left.** A table with both misread rows and rows of a replaced function keeps all its values, and the command names it. A rewrite cannot change only some rows.

**Tests.** `backup/a_restore_keeps_the_stored_values_of_a_generated_column.py` and `backup/a_restore_keeps_a_valid_check_valid.py`.

**A second try.** The old body of a replaced function can give just the values that 0.4.0's rules give, as the tester of these fixes, a model, showed. So a column that already has the newest rules and calls a user's function is never computed again, and the command names it. `backup/a_restore_keeps_a_stored_value_that_only_looks_misread.py` shows it.

**A regression on the way.** The first fix took a value that it could not compute outside of a session, as one that calls `current_user`, for unexplained. So a column that 0.4.0 had really misread kept its old meaning, and `backup/an_upgrade_fits_rows_to_the_new_rules_beside_writers.py` failed. A session of the table's owner now decides such a case.
It first decided for every partitioned table too, and failed under forced row security, so that only the partitions were renewed (S5, never released). The tester of these fixes, a model, found that. The partitions' stored rows now come first: `backup/an_upgrade_renews_a_partitioned_table_with_forced_row_security_as_a_whole.py`.
