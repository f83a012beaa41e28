# A dump forgets the rules of old SQL

Found by the tester of the operator's tools, a model. **It is open.**

**How it showed.** A database came from 0.4.0 with checks, a domain, a policy and a routine whose SQL now means something else. Its dump restored with three tables empty, and with other answers from the policy and the routine.

**Cause.** Such objects keep `Rules::OfVersion8`, but are printed as they were written. The restore reads them by the new rules, and one row that only the old check admits fails its table's `COPY`.

**Fix.** None has been tried, for lack of time. The printed text would have to spell out each old meaning, also within the bodies of routines.

**Test.** `backup/a_dump_of_an_upgraded_database_restores_its_rows_and_meaning.py` is expected to fail.

The checks have [since been mended](a-misread-check-emptied-a-restored-table.md).
