# An exclusion's keys were listed in their stored order

Found by the tester of the operator's tools, a model. 0.4.0 has it.

**How it showed.** For `EXCLUDE (during WITH &&, room WITH =)`, `pg_get_indexdef(index, 1, false)` gave `room`. So `scripts/check-rows.sql` paired keys with the wrong operators, and failed or accused sound rows.

**Cause.** The keys with `=` are stored first. That form of the function did not put them back in order, nor did the index's rows of `pg_attribute`.

**Fix.** Both use `Index::as_declared`, as the other descriptions do.

**Test.** `queries/an_exclusions_index_lists_its_keys_as_declared.py`.
