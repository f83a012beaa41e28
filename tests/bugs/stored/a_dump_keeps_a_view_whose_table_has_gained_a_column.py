"""S2: once a view's table has gained or renamed a column, the view is dumped over a subquery, and is restored read-only, with other rows, or not at all.

`Sight::view_source` in crates/sql/executor/src/system/definitions.rs writes `(SELECT old columns FROM t) t` for the table. Such a view cannot be written
through, its whole rows lack the new columns and have the old names, and `schema.table.column` no longer finds its table. `view_definition` wraps
a view that has a column list in the same way.
Fix: print the view from its bound form, with each `*` spread out and each column under its present name.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _dump import restored

with server() as s:
    Session(s.url).must("CREATE TABLE fans (id int PRIMARY KEY, name text)", "INSERT INTO fans VALUES (1, 'Ann')",
                        "CREATE VIEW names AS SELECT id, name FROM fans", "CREATE VIEW documents AS SELECT to_jsonb(fans) FROM fans",
                        "ALTER TABLE fans ADD email text DEFAULT 'a@x'")
    before = Session(s.url)("SELECT * FROM documents")
    copy, errors = restored(s.url)
    expect_all(("the errors of the restore", errors, []),
               ("a document after the restore", copy("SELECT * FROM documents"), before),
               ("an update through a view after the restore", copy("UPDATE names SET name = 'Anne'"), 1))
