# An import's source compiled its catalog queries

Found by a tester of the fixes, a model. It came with [an earlier fix](a-cut-over-kept-a-replaced-field.md), and was in no release.

**How it showed.** From about 900 tables, the importer's query of the source's columns took 1.2 s, four times while writes were stopped.

**Cause.** Its estimated cost had passed `jit_above_cost`, so PostgreSQL compiled it each time.

**Fix.** The importer's sessions have `jit = off`.

**Test.** `import/an_import_has_its_source_compile_no_query.py`.
