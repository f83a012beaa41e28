"""S5: an import passes its check and closes the source, and then can never finish, for a materialized view that calls an ordinary function.

A function is VOLATILE unless it says otherwise, and the target refuses to fill a view that calls one. That view cannot be read, nor can any
that comes after it, and the foreign keys are never validated. The same command fails in the same way each time.

Promise: D374 (an import stops at what is refused or would fail when run), D142, D375.

Cause: `pg_dump` creates each materialized view `WITH NO DATA`, which the target takes. The refusal comes only with `REFRESH`, which `trial::run`
(crates/operate/import/src/schema/trial.rs) does not try, and `Import::finish` (steps.rs) stops at its first failure.

Seen: 3 of 3. Control: CONTROL=1 declares the function STABLE.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _import import *

os.environ["PATH"] = f"{POSTGRES}:{os.environ['PATH']}"

with postgres() as source, cluster(gateways=1) as c:
    Session(source.url).must("CREATE TABLE orders (id int PRIMARY KEY, total int)", "INSERT INTO orders VALUES (1, 100)",
                             f"CREATE FUNCTION tax(int) RETURNS int {'STABLE' * bool(os.environ.get('CONTROL'))} LANGUAGE plpgsql AS 'BEGIN RETURN $1 / 5; END'",
                             "CREATE MATERIALIZED VIEW taxes AS SELECT tax(total) FROM orders",
                             "CREATE MATERIALIZED VIEW totals AS SELECT sum(total) FROM orders")
    check = ledgerline("import", "--from", source.url, "--to", c.url, "--follow", "--check")
    print(check.stdout, check.stderr)
    if check.returncode != 0:
        assert "taxes" in check.stdout, "the check failed for another reason"
    else:
        with Import(source.url, c.url) as importer:
            importer.cut_over()
            one = Session(c.url)
            expect_all(("the importer's exit code", importer.process.poll(), 0), ("taxes", one("TABLE taxes"), 20), ("totals", one("TABLE totals"), 100))
