"""S5: `import --check` passes, and the import then cannot copy, if an index calls an SQL function whose body names another function without its schema.

The copy fails with 'reading "public"."fans": 42883: function tidy(text) does not exist', which is the source's own error, and running
it again changes nothing. The source works for its application, and `pg_dump` reads it.

Promise: D142 and D374: the check lists what would fail, and an import stops at that before it changes anything.

Cause (read): the importer's sessions of the source have an empty search path. `Piece::read` in crates/operate/import/src/copy.rs uses
`COPY (SELECT …)`, and to plan that PostgreSQL inlines the table's index expressions. The check never plans such a query.

Showed in 3 of 3 runs on 3c6d0995, and for two of the project's own stories. CONTROL=1 writes `public.tidy`.
"""
# Expected to fail until its bug is fixed.
from rig import *

with postgres() as source, cluster(gateways=1, journals=1, checkers=1) as target:
    Session(source.url).must(
        "CREATE FUNCTION tidy(t text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower(btrim(t))'",
        f"CREATE FUNCTION mail_key(t text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT {'public.' * bool(os.environ.get('CONTROL'))}tidy(t)'",
        "CREATE TABLE fans (id int PRIMARY KEY, mail text)", "CREATE UNIQUE INDEX ON fans (mail_key(mail))", "INSERT INTO fans VALUES (1, 'Ann')")
    words = ["import", "--from", source.url, "--to", target.url]
    check = ledgerline(*words, "--check")
    if check.returncode == 0:
        copy = ledgerline(*words)
        print(copy.stderr)
        expect(copy.returncode, 0, what="the exit status of an import that has passed its check")
    else:
        assert "mail_key" in check.stdout + check.stderr, check
