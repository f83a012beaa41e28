# An upgrade ran a function of a database's owner as the superuser

Found by the tester of the operator's tools, a model. It came with [the renewal of checks](a-misread-check-emptied-a-restored-table.md), and was in no release.

**How it showed.** A database's ordinary owner set its `search_path` to `public, pg_catalog`, and defined a `set_config`. `ledgerline upgrade`, or a restore of a backup of 0.4.0, called that and made her a superuser.

**Cause.** A command's own session took the database's default path, and the renewal called `set_config` by its bare name to empty it.

**Fix.** That session has an empty path. `restore --table` finds the schema for a bare new name in the catalog.
The first try kept the path's first schema, by a `SELECT`. After that query no `restore --table` got through: it seemed to retry until its time was up, and we did not trace why.

**Test.** `access/an_upgrade_runs_no_function_of_a_databases_owner_as_the_superuser.py`.
