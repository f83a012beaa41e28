"""S2: a check or an index's predicate on a text column comes to ignore case once the column is changed to `citext`.

So a value that the check forbade is stored, and one that a partial unique index allowed is refused. Seen on 681fe0ad.
The stored expression keeps its literals without a type, and they are resolved again. PostgreSQL keeps them as text.
"""
from rig import Session, expect_all, server

with server() as s:
    a = Session(s.url)
    a.must("CREATE EXTENSION citext", "CREATE TABLE orders (state text CHECK (state IN ('new', 'paid')), seat int, kind text)",
           "CREATE UNIQUE INDEX ON orders (seat) WHERE kind = 'a'", "INSERT INTO orders VALUES ('new', 1, 'a')",
           "ALTER TABLE orders ALTER state TYPE citext, ALTER kind TYPE citext")
    expect_all(("a state that the check forbids", a("INSERT INTO orders VALUES ('NEW', 2, 'a')"), "23514"),
               ("a row outside the partial index", a("INSERT INTO orders VALUES ('new', 1, 'A')"), 1))
