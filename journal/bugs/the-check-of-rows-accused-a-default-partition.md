# The check of rows accused a default partition

Found by the tester of the operator's tools, a model. No release has it.

**How it showed.** `scripts/check-rows.sql` reported sound rows of a default partition beside a bound such as `(2027, MINVALUE)`. It also failed on a table called `scanned`.

**Cause.** It dropped each edge with `MINVALUE` or `MAXVALUE`, and took the loosened condition for the rows that the default partition must not have. And the table hid the script's alias.

**Fix.** Those words become NULL, so a comparison of rows is NULL just where one of them decides, and `coalesce` gives its verdict. Such bounds are now checked exactly. The alias is `"scanned keys"`.

**Tests.** `tests/the_check_of_rows_passes_sound_databases.py` and `tests/the_check_of_rows_knows_each_open_bound.py`.
