# A dump forgets the rules of old SQL

**What this page leaves open was [closed in 0.5](../what-an-upgrade-leaves-behind.md).**

Found by the tester of the operator's tools, a model. **A part of it is open.**

**How it showed.** A database came from 0.4.0 with checks, a domain, a policy and a routine whose SQL now means something else. Its dump restored with three tables empty, and with other answers from the policy and the routine.

**Cause.** Such objects keep `Rules::OfVersion8`, but are printed as they were written. The restore reads them by the new rules.

**Fix.**

- `upgrade` [renews the checks](a-misread-check-emptied-a-restored-table.md).
- It binds each view, policy, default and trigger's condition by both sets of rules, subqueries included. Where they differ it stores the new rules, in one transaction for each database. No row rests on those, so nothing is validated. To renew them all would have been simpler, but would fail the open writers of every table with a default.
- An old routine's `E'\v'` is shown as `E'\013'`, which every release and PostgreSQL read alike. To renew that would make a function that trims white space trim the letter v.
- Every routine that no check, index, partition key or generated column may call takes the new rules, with its body as it is shown. No row rests on those, so open transactions go on. A body may call whatever its text names. The first form compared that text with signatures, and so renewed a function two calls below an index. The new test showed it.
- What a check or an index calls is a single expression, so its readings are compared. If they differ, the checks become `NOT VALID`, the function is defined again, which rebuilds the indexes, and the checks are validated.

**What is left.** A routine that a generated column or a partition key calls, one that such a function merely names, or one whose body may be a standard one, keeps its old answer until it is created again, as by a restore. So do a parameter's default and [some partition keys](an-upgrade-passed-over-domains-columns-and-keys.md). For those routines we weighed three ways, and built none:

| way | why not |
|---|---|
| Compare both readings | PL/pgSQL is bound only as it runs, by types that are known only then |
| Renew them all | Index entries and checked rows rest on some. The old rules are also the only mark of [a body that may be a standard one](an-old-standard-body-followed-its-caller.md), whose guard would be lost |
| Print the old meaning | No SQL spells the old `~*`, and the types in an `IN` list are unknown for the same reason |

**Cost.** None for a commit or a read. The open writers of a table that `upgrade` names may get 40001, and so may an open change of a routine.

**Tests.** `backup/a_dump_of_an_upgraded_database_restores_its_rows_and_meaning.py` and `backup/an_upgrade_renews_the_views_and_policies_that_0_4_0_misread.py`. For routines: `backup/an_old_routine_answers_as_its_restored_dump_does.py` and `backup/an_upgrade_renews_routines_and_domains_beside_open_transactions.py`. For a check's: `backup/a_table_whose_check_calls_a_misread_routine_restores_from_a_dump.py`. `backup/a_table_whose_check_calls_a_misread_standard_body_restores_from_a_dump.py` is marked.
