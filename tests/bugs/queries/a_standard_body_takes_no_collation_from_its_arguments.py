"""S2: a function with a `RETURN` body compares and folds text by its argument's collation, where PostgreSQL uses the database's.

There such a body is bound when it is made, so only one in quotes goes by its caller's collation. A generated column that calls it
stores another value than in PostgreSQL. 0.4.0 has it too.
Promises: D50, D296.
Cause, by reading: `input_collation` in `planner/src/bind/collation.rs` is given to the parameters of every kind of body.
Seen 3 of 3 on 4663694d. Control: it holds with ON_POSTGRES=1.
"""
from rig import Session, expect_all, server

with server() as s:
    session = Session(s.url)
    session.must("CREATE FUNCTION folded(name text) RETURNS text IMMUTABLE RETURN lower(name)",
                 "CREATE FUNCTION quoted(name text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower(name)'",
                 'CREATE TABLE fans (name text COLLATE "C")', "INSERT INTO fans VALUES ('ÉMILE')")
    expect_all(("the standard body", session("SELECT folded(name) FROM fans"), "émile", "0A000"),
               ("the body in quotes", session("SELECT quoted(name) FROM fans"), "Émile"))
