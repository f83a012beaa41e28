# An import fails on an index whose function calls another

Found by the tester of the operator's tools, a model. It is in 0.5.0. Class S5. **It is open.**

**How it shows.** `import --check` passes, and the copy then fails with the source's 42883, if an index calls an SQL function whose body names another without its schema.

**Cause.** The importer's sessions have an empty search path. It copies with `COPY (SELECT …)`, and to plan that PostgreSQL inlines the table's index expressions.

**Test.** `import/an_import_copies_a_table_whose_index_calls_one_function_through_another.py`, marked.
