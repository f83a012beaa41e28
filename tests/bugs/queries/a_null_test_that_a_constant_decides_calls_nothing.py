"""S2: `(f(), 1) IS NULL` calls a volatile `f`, which PostgreSQL does not, since the constant decides the test.

Observed at fe4cc4d. The answer is the same. PostgreSQL drops the call while it plans.

Fix: decide a row's test by its constants first.
"""
from rig import *

with server() as s:
    one = Session(s.url)
    one.must("CREATE SEQUENCE calls", "CREATE FUNCTION draw() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN nextval('calls'); END $$",
             "CREATE TABLE seats AS SELECT n, n % 2 AS side FROM generate_series(1, 5) n")

    def calls(query):
        one.must("SELECT setval('calls', 1, false)")
        answer = one.rows(query)
        return answer if isinstance(answer, str) else one("SELECT nextval('calls') - 1")

    expect_all(*[(f"the calls for {test}", calls(f"SELECT {test} FROM seats"), 0, "0A000") for test in ["(draw(), 1) IS NULL", "(1, draw()) IS NULL"]])
