"""S5: with `--skip-unsupported`, a table with a refused default or check is left out with all its rows. It is promised to come without them.

That takes `DEFAULT current_time`, a check that calls a function in PL/pgSQL, or PostgreSQL 18's `DEFAULT uuidv7()`. The report lists
the `CREATE TABLE`, and the import ends with "The import is finished."

Promises: D374, and docs/import.md: "A table then comes without a refused default or check."
Cause: `Trial::create` in crates/operate/import/src/schema/trial.rs drops a refused statement whole. `Finding::removal` serves only
for what `CREATE TABLE` accepts and `ledgerline_check_schema()` then finds.
Seen 3 of 3. It holds with CONTROL=1, which has such a check.
"""
# Expected to fail until its bug is fixed.
from rig import *

COLUMNS = ["code text CHECK (code ~ '^(?=a)')"] if os.environ.get("CONTROL") else ["at time DEFAULT current_time", "code text CHECK (is_code(code))"]

with postgres() as old, cluster() as new:
    Session(old.url).must("CREATE FUNCTION is_code(text) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 <> ''''; END'",
                          *(f"CREATE TABLE t{n} (id int PRIMARY KEY, {column}); INSERT INTO t{n} VALUES (1)" for n, column in enumerate(COLUMNS)))
    done = ledgerline("import", "--from", old.url, "--to", new.url, "--skip-unsupported")
    print(done.stdout)
    assert done.returncode == 0, done.stderr
    expect_all(*((f"the rows of a table with {column}", Session(new.url)(f"SELECT count(*) FROM t{n}"), 1) for n, column in enumerate(COLUMNS)))
