"""S2: after ALTER COLUMN … TYPE citext, LIKE and ~ in a check or an index's predicate still heed case, so rows get in that the check or the unique index forbids.

The same condition in a query ignores case, and so finds rows that break the table's constraints. The operators = and IN do change their meaning.

Promises: D31, D50, D151. It was suspected in journal/bugs/search-met-changes-of-schema-and-the-feed.md, but never compared.
Cause (a guess): the stored expression keeps the operator that it was first resolved to (crates/sql/planner/src/bind/stored.rs).
Shown 3 of 3. It holds with ON_POSTGRES=1, and with CONTROL=1, in which the column is citext from the start.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a, kind = Session(s.url), "citext" if os.environ.get("CONTROL") else "text"
    a.must("CREATE EXTENSION citext", f"CREATE TABLE fans (mail {kind} CHECK (mail NOT LIKE 'admin@%') CHECK (mail !~ '^root@'), team int)",
           "CREATE UNIQUE INDEX ON fans (team) WHERE mail LIKE 'lead@%'")
    answer = a("ALTER TABLE fans ALTER mail TYPE citext")
    if answer != "0A000":
        expect_all(("a row against NOT LIKE", a("INSERT INTO fans VALUES ('ADMIN@example.com')"), "23514"),
                   ("a row against !~", a("INSERT INTO fans VALUES ('ROOT@example.com')"), "23514"),
                   ("two leads of a team", a("INSERT INTO fans VALUES ('lead@example.com', 1), ('LEAD@example.org', 1)"), "23505"))
