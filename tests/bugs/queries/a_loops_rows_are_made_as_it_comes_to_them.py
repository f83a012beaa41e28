"""S2: a FOR loop's query makes all its rows before the first round, so its functions miss what the body writes, and take locks for rows that the loop never reaches.

Observed at 776396c. PostgreSQL makes ten rows ahead. Only a loop that leaves early after its query has written is refused.

Fix: keep the query's cursor open between rounds.
"""
from rig import *

with server() as s:
    one = Session(s.url)
    one.must("CREATE TABLE sold (seat int PRIMARY KEY, earlier bigint)",
             "CREATE FUNCTION sold_so_far() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM sold); END'",
             """DO $$ DECLARE r record; BEGIN FOR r IN SELECT g, sold_so_far() AS n FROM generate_series(1, 11) g LOOP
                    INSERT INTO sold VALUES (r.g, r.n); END LOOP; END $$""")
    left = one("DO $$ DECLARE b bool; BEGIN FOR b IN SELECT pg_try_advisory_lock(g) FROM generate_series(1, 30) g LOOP EXIT; END LOOP; END $$")
    expect_all(("the seats that were sold before the eleventh", one("SELECT earlier FROM sold WHERE seat = 11"), 10),
               ("a lock beyond the loop's end is free", left == "0A000" or Session(s.url)("SELECT pg_try_advisory_lock(30)"), True))
