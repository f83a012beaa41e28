"""S2: a volatile condition on the rows of a `RETURNING`, of `unnest` in a select list or of a partitioned table without a key runs for each joined row, and not once for each of its own.

The known issue names none of these. 0.4.0 has the bug too.
Promise: D50.
Cause: `identity_of` (crates/sql/planner/src/bind/identity.rs) cannot tell such rows apart.
Seen 3 of 3 on ab955256. Control: it holds with ON_POSTGRES=1.
"""
from rig import Session, expect_all, server

QUERIES = ["WITH w AS (UPDATE wallets SET id = id RETURNING id) SELECT count(*) FROM w, tickets WHERE charge(w.id)",
           "SELECT count(*) FROM (SELECT unnest(ARRAY[id]) AS id FROM wallets) w, tickets WHERE charge(w.id)",
           "SELECT count(*) FROM parted w, tickets WHERE charge(w.id)"]

with server() as s:
    session = Session(s.url)
    session.must("CREATE TABLE tickets AS SELECT generate_series(1, 3) AS seat", "CREATE TABLE calls (id int)",
                 "CREATE TABLE wallets (id int PRIMARY KEY)", "INSERT INTO wallets VALUES (1), (2)",
                 "CREATE TABLE parted (id int) PARTITION BY LIST (id)", "CREATE TABLE part PARTITION OF parted DEFAULT",
                 "INSERT INTO parted TABLE wallets",
                 "CREATE FUNCTION charge(int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN INSERT INTO calls VALUES ($1); RETURN true; END'")

    def calls_by(query):
        session.must("DELETE FROM calls", query)
        return session("SELECT count(*) FROM calls")

    expect_all(*((query, calls_by(query), 2) for query in QUERIES))
