"""S1: A foreign key that is added in a transaction block commits as valid, although a parent was deleted meanwhile.

`verify_with` (crates/sql/executor/src/execute/foreign.rs) reads the parents untracked, and protects them only by
`require_existence`. That key is written by `enforce`, and only if the deleter's catalog has the foreign key. A deleter that commits
before the key does knows nothing of it, and nobody asks whether the parent's rows have changed. While a foreign key is new in its
transaction, the parents' own index entries must be required. It shows every time, with no fault, at the default level.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a, b = Session(s.urls[0]), Session(s.urls[1])
    a.must("CREATE TABLE fans (id int PRIMARY KEY)", "CREATE TABLE orders (id int PRIMARY KEY, fan int)",
           "INSERT INTO fans VALUES (1), (2)", "INSERT INTO orders VALUES (10, 1)",
           "BEGIN", "ALTER TABLE orders ADD FOREIGN KEY (fan) REFERENCES fans")
    deletion = b.waiting("DELETE FROM fans WHERE id = 1", 1)
    committed = a("COMMIT")
    print(f"COMMIT gave {committed}, and DELETE {deletion.result(30)}")
    if a("SELECT count(*) FROM pg_constraint WHERE contype = 'f' AND convalidated"):
        expect(a.rows("SELECT * FROM orders WHERE fan NOT IN (SELECT id FROM fans)"), [], what="orphans under a valid foreign key")
