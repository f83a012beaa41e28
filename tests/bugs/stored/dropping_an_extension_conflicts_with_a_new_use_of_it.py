"""S4: DROP EXTENSION and a concurrent index on one of its functions both commit, and the table can then not be read (42883).

`drop_extensions` (crates/sql/executor/src/ddl/extension.rs) edits only the schema's row, which alters no name, whereas
`note_mentions` (ddl/difference.rs) requires the function's name. Adding or dropping an extension should alter the names of its functions.
PostgreSQL 15 has this race too, but docs/sql.md promises that the later commit fails.
"""
# Expected to fail until its bug is fixed.
from rig import *

with cluster() as s:
    a, b = Session(s.urls[0]), Session(s.urls[1])
    a.must("CREATE EXTENSION pgcrypto", "CREATE TABLE fans (id int PRIMARY KEY, email text)", "INSERT INTO fans VALUES (1, 'ann')",
           "BEGIN", "DROP EXTENSION pgcrypto")
    index = b.waiting("CREATE INDEX ON fans (digest(email, 'sha256'))", 1)
    print(f"COMMIT gave {a('COMMIT')}, and CREATE INDEX {index.result(30)}")
    expect(a("SELECT email FROM fans WHERE id = 1"), "ann", what="SELECT")
