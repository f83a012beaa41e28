# An old routine forbade its own temporary table

Found by the tester of the fixes to upgrades, a model. It was in no release.

**How it showed.** A routine of 0.4.0 had `SET search_path = pg_temp, public`. After the upgrade, `CREATE TEMP TABLE` with its table's name failed with 2BP01.

**Cause.** Its body [looked like a standard one](an-old-standard-body-followed-its-caller.md), and was read for the guard along its own path. So the new table seemed to change its meaning.

**Fix.** 0.4.0 gave every standard body that needed a path one with `pg_temp` last. So a body that needs its path, and has `pg_temp` earlier in it, is certainly in quotes, and is left alone. Any other is read for the guard with the temporary schema last.

**Test.** `backup/an_old_routine_that_asks_for_temporary_tables_forbids_none.py`.
