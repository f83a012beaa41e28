"""S1: a COPY FROM that fails with 40001 inside a savepoint also undoes the last write before the savepoint, and COMMIT then succeeds without it.

It takes a COPY that has to take a lock that a rival has had since the snapshot, here for a column's default.
Promise: D90, and B9.
Cause: `copy_in` (crates/sql/bulk/src/copy.rs) calls `begin_statement` only if the table has triggers or volatile routines. Otherwise
`undo_statement` (crates/commit/transaction/src/state.rs) goes back to the mark of the statement before.
Seen in 3 of 3 runs. It holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from rig import *


def orders_after_copy(s, default):
    client, rival = Session(s.url), Session(s.url)
    client.must("DROP TABLE IF EXISTS orders, audit, lines", "CREATE TABLE orders (id int PRIMARY KEY)", "CREATE TABLE audit (id int)",
                f"CREATE TABLE lines (id int, turn text DEFAULT {default}::text)",
                "BEGIN", "INSERT INTO orders VALUES (1)", "INSERT INTO orders VALUES (2)", "SAVEPOINT s")
    rival.must("BEGIN", "SELECT pg_advisory_xact_lock(1)", "INSERT INTO audit VALUES (1)", "COMMIT")
    try:
        with client.connection.cursor().copy("COPY lines (id) FROM STDIN") as copy:
            copy.write("1\n")
    except psycopg.errors.SerializationFailure:
        client("ROLLBACK TO s")
    try:
        told = client.connection.execute("COMMIT").statusmessage
    except psycopg.errors.SerializationFailure as error:
        told = error.sqlstate
    return f"with {default}, the orders after {told}", rival("SELECT array_agg(id ORDER BY id) FROM orders"), [1, 2] if told == "COMMIT" else None


with server() as s:
    expect_all(orders_after_copy(s, "pg_advisory_xact_lock(1)"), orders_after_copy(s, "pg_try_advisory_xact_lock(1)"))
