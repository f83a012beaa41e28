"""S5: an INSERT that fails on a constant in RETURNING uses up a number, and `pg_sequences` lists other sessions' temporary sequences.

Seen on 255b9289. PostgreSQL computes that constant as it plans.
"""
from rig import *

with server() as s:
    a, b = Session(s.url), Session(s.url)
    a.must("CREATE TABLE seats (id serial, n int)", "CREATE SEQUENCE tickets", "SELECT nextval('tickets')")
    b.must("CREATE TEMP SEQUENCE own")
    assert a("INSERT INTO seats (n) VALUES (1) RETURNING 1 / 0") == "22012"
    cases = [("whether the failed insert has drawn a number", a("SELECT is_called FROM seats_id_seq"), False),
             ("another's temporary sequences", a("SELECT count(*) FROM pg_sequences WHERE sequencename = 'own'"), 0)]
    expect_all(*cases)
