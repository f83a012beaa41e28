# An old routine passed over its temporary table

Found by the tester of the operator's tools, a model. It came with [the fix for old standard bodies](an-old-standard-body-followed-its-caller.md), and was in no release.

**How it showed.** A function of 0.4.0 had `SET search_path` and the body `'DELETE FROM orders'`. It used to empty the session's temporary table. After the upgrade it emptied the real one.

**Cause.** Such a body looks like a standard one, so the temporary schema was searched last.

**Fix.** The body is now read both ways. If a temporary object hides something that it names, the call fails with 0A000, and says to define the routine again. Nothing stored tells which reading is meant.
If it names a temporary object either way, it is taken to be in quotes.

**What is left.** A definer's body that is only plain queries still reads the real table, even if it was in quotes. `access/a_standard_body_from_before_the_upgrade_keeps_its_meaning.py` requires that answer of a standard one.

**Cost.** Such a body is bound twice more when it is compiled.

**Test.** `backup/an_old_routine_still_writes_its_temporary_table_after_the_upgrade.py`.
