"""S5: `pg_sequences` does not wait for an open ALTER SEQUENCE. It shows the sequence as it was before.

Seen on 255b9289. PostgreSQL locks each sequence that a query selects from the view. We compute all of the view before any condition, so a wait would also hold up queries about other sequences.
"""
from rig import *

with server() as s:
    a, b = Session(s.url), Session(s.url)
    a.must("CREATE TABLE seats (id serial, n int)", "CREATE SEQUENCE tickets", "SELECT nextval('tickets')")
    b.must("BEGIN", "ALTER SEQUENCE tickets RESTART 50")
    a.must("SET lock_timeout = 300")
    expect_all(("beside an open change", a("SELECT last_value FROM pg_sequences WHERE sequencename = 'tickets'"), "55P03"))
