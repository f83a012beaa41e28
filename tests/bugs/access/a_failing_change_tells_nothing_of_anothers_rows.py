"""S3: A role learns of rows that it may not read from whether its new function fails for them, or from a domain's error.

Promise: D82, D102.
Cause: as in replacing_a_function_shows_no_row_of_anothers_table.py. To hide the error's text alone would leave one bit for each try.
"""
from _roles import *

with cluster(gateways=1) as it:
    admin = Session(it.url)
    admin.must("CREATE USER author", "GRANT CREATE ON SCHEMA public TO author")
    author = log_in(it.url, "author")
    define = "CREATE OR REPLACE FUNCTION tidy(int) RETURNS int IMMUTABLE RETURN {}".format
    author.must(define("$1"), "CREATE DOMAIN email AS text")
    admin.must("CREATE TABLE accounts (pin int, email email)", "CREATE INDEX ON accounts (tidy(pin))",
               "INSERT INTO accounts VALUES (4711, 'ann@example.com')")
    right, wrong = (author(define(f"1 / ($1 - {guess})")) for guess in (4711, 1234))
    assert author("ALTER DOMAIN email ADD CHECK (VALUE::int > 0)").startswith("22")
    is_quoted = "ann@" in author.complaint
    admin.must("GRANT SELECT ON accounts TO author")
    expect_all(("a right guess, as against a wrong one", right, wrong), ("whether the domain's error has the value", is_quoted, False),
               ("a new body, once its author may read the table", author(define("-$1")), -1))
