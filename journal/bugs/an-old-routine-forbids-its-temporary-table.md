# An old routine forbids its own temporary table

Found by the tester of the fixes to upgrades, a model. **It is open,** and 0.4.0 did not have it.

**How it showed.** A routine of 0.4.0 has `SET search_path = pg_temp, public`. After the upgrade, `CREATE TEMP TABLE` with its table's name fails with 2BP01.

**Cause and fix.** It came too late to be traced or tried.

**Test.** `backup/an_old_routine_that_asks_for_temporary_tables_forbids_none.py` is marked.
