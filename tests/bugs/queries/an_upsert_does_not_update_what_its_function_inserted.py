"""S2: an upsert updates a row that a function in the same statement has inserted, where PostgreSQL fails with 21000.

Observed at fe4cc4d. The upsert remembers the rows of its statement's own parts, and not those of the routines that it calls.
"""
from rig import *

with server() as s:
    one = Session(s.url)
    one.must("CREATE TABLE wallets (id int PRIMARY KEY, cents int)",
             "CREATE FUNCTION opened(n int) RETURNS int LANGUAGE sql AS 'INSERT INTO wallets VALUES (n, 0) RETURNING id'")
    expect(one("INSERT INTO wallets SELECT opened(1), 5 ON CONFLICT (id) DO UPDATE SET cents = 9"), "21000", "0A000")
