# A bound write followed its table's name

Found by the tester of clients and connectors, a model. It is in 0.4.0.

**How it showed.** A write was bound, and its transaction then made a temporary table of the same name, or renamed the table and made another. The Execute wrote to the new table. PostgreSQL writes to the old one. A query that locks did the same.

**Cause.** Such a portal is planned at its Execute, by name.

**Fix.** Before a statement changes the schema or calls a volatile routine, each bound portal notes its tables. If its later plan lacks one, it fails with 0A000. We did not keep the earlier plan, since that would miss an index or a check that has been added since.

**What is left.** The refusal itself, and 42P01 after a rename alone.

**Cost.** Such a statement plans each portal that is bound and has not begun.

**Tests.** `outcomes/a_portal_keeps_the_policies_and_tables_of_its_bind.py` and `outcomes/a_bound_write_keeps_its_table_when_a_routine_takes_the_name.py`.
