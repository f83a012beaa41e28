"""S5: a few statements that PostgreSQL 15 rejects are run: the syntax of later versions, and `ORDER BY` of unlike records from a function.

Observed at 18dfe327. The parser is a later version's, and the answers are that version's. Only a function's result reveals the shapes of such records.
"""
from rig import *

with server() as s:
    one = Session(s.url)
    one.must("CREATE FUNCTION any_row(n int) RETURNS record LANGUAGE plpgsql AS $$ BEGIN IF n = 0 THEN RETURN ROW(0); END IF; RETURN ROW(date '2000-01-01'); END $$")
    expect_all(*((text, one(text), wanted, "0A000") for text, wanted in [
        ("SELECT 1_000", "42601"),
        ("SELECT * FROM (SELECT 1)", "42601"),
        ("SELECT n FROM generate_series(0, 1) n ORDER BY any_row(n)", "42804"),
    ]))
