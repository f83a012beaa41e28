"""S5: `restore --table` cannot bring back a table that has a column with a collation of `CREATE COLLATION`, or with a `citext` or
`hstore` whose extension is not on the database's search path.

It ends with `collation "en-u-kn-true-x-icu@17422" for encoding "UTF8" does not exist`, or `type "citext" does not exist`, although
nothing has been dropped. No flag gets around the first, so to undo a mistake in such a table takes a restore of the whole cluster.

Promise: D73 and D342 (docs/backup.md, Undo a mistake).
Cause: `definition` in crates/operate/extract/src/restore.rs writes a collation by `Collation::name`, which for a user's is the stored
form and no name of SQL, and writes an extension's type without its schema.
Seen: 3 of 3.
Control: with CONTROL=1 the collation is a built-in one, and the extensions are in `public`.
"""
# Expected to fail until its bug is fixed.
import os

from rig import Session, cluster, expect_all

SCHEMA, COLLATION = ("public", '"sv-x-icu"') if os.environ.get("CONTROL") else ("extensions", "by_number")
COLUMNS = {
    "seats": (f"text COLLATE {COLLATION}", "A10"),
    "fans": (f"{SCHEMA}.citext", "Ann@Example.org"),
    "shows": (f"{SCHEMA}.hstore", '"hall"=>"7"'),
}

with cluster() as c:
    session, archive = Session(c.url), c.folder.parent / "archive"
    session.must("CREATE SCHEMA extensions", f"CREATE EXTENSION citext SCHEMA {SCHEMA}", f"CREATE EXTENSION hstore SCHEMA {SCHEMA}",
                 "CREATE COLLATION by_number (provider = icu, locale = 'en-u-kn-true')")
    for table, (kind, value) in COLUMNS.items():
        session.must(f"CREATE TABLE {table} (id int PRIMARY KEY, it {kind})", f"INSERT INTO {table} VALUES (1, '{value}')")
    c.do("backup", "--to", archive).check_returncode()
    cases = []
    for table, (kind, value) in COLUMNS.items():
        session.must(f"DELETE FROM {table}")
        said = c.do("restore", "--from", archive, "--table", table).stderr.strip()
        cases.append((f"{kind} ({said})", session(f"SELECT it::text FROM {table}_restored"), value))
    expect_all(*cases)
