"""S5: a few statements that PostgreSQL 15 rejects are run: an enum's label in the transaction that added it, TRUNCATE of a loop's own table, and grouping unlike records from a function.

Observed at 044be9fc. Only the last can give an answer that nobody meant, by taking two such records for equal.
"""
from rig import *

with server() as s:
    one = Session(s.url)
    one.must("CREATE TYPE mood AS ENUM ('calm')", "CREATE TABLE seats AS SELECT 1 AS n",
             "CREATE FUNCTION any_row(n int) RETURNS record LANGUAGE plpgsql AS $$ BEGIN IF n = 0 THEN RETURN ROW(0); END IF; RETURN ROW(date '2000-01-01'); END $$")
    expect_all(*((text, one(text), wanted, "0A000") for text, wanted in [
        ("ALTER TYPE mood ADD VALUE 'glad'; SELECT 'glad'::mood", "55P04"),
        ("DO 'DECLARE r record; BEGIN FOR r IN TABLE seats LOOP TRUNCATE seats; END LOOP; END'", "55006"),
        ("SELECT count(DISTINCT any_row(n)) FROM generate_series(0, 1) n", "42804"),
    ]))
