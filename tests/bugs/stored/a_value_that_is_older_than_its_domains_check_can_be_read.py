"""S4: a row that is older than its domain's check fails routines that only read it, and every refresh of a materialized view, with 23514.

Since 0d22cb41, an import leaves such rows (`CHECK (VALUE > now())`), and so does `ALTER DOMAIN ... NOT VALID`. They fail only after the cut-over.
Promise: D50. No fault. 0.4.0 refused NOT VALID with 0A000, and failed such an import.
Cause, by guess: a value that has the domain already is tested again wherever it is assigned. PostgreSQL does not test it.
Seen 3 of 3 on 2944c5fe. It holds with ON_POSTGRES=1.
"""
from rig import Session, expect_all, server

with server(gateways=1) as c:
    s = Session(c.url)
    s.must("CREATE DOMAIN small AS int", "CREATE TABLE t (id int PRIMARY KEY, n small)", "INSERT INTO t VALUES (1, 500)", "CREATE TABLE archive (LIKE t)",
           "CREATE FUNCTION everything() RETURNS SETOF t LANGUAGE sql AS 'TABLE t'", "CREATE MATERIALIZED VIEW kept AS TABLE t",
           "ALTER DOMAIN small ADD CHECK (VALUE < 100) NOT VALID")
    wanted = {"SELECT count(*) FROM everything()": 1, "DO 'DECLARE r t; BEGIN FOR r IN TABLE t LOOP END LOOP; END'": -1, "REFRESH MATERIALIZED VIEW kept": -1,
              "CREATE TABLE copied AS TABLE t": 1, "INSERT INTO archive TABLE t": 1, "UPDATE t SET n = n": 1}
    expect_all(*[(text, s(text), answer) for text, answer in wanted.items()])
