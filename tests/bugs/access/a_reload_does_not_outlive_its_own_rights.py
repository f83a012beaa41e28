"""S3: A `TRUNCATE` must not commit after its role has lost a right that it used, although it passes the loss of others.

Promise: roles.md. It guards the fix of a_reload_goes_on_beside_an_unrelated_revoke.py. PostgreSQL lets all of these commit.
"""
from rig import Session, cluster, expect_all

CASES = [("TRUNCATE shop.prices", "REVOKE USAGE ON SCHEMA shop FROM staff", "40001"),
         ("TRUNCATE shop.prices", "REVOKE staff FROM loader", "40001"),
         ("TRUNCATE shop.prices; CREATE TABLE shop.copy AS SELECT f()", "REVOKE ALL ON FUNCTION f FROM PUBLIC", "40001"),
         ("CREATE TABLE shop.copy AS SELECT f(); TRUNCATE shop.prices", "REVOKE ALL ON FUNCTION f FROM PUBLIC", "40001"),
         ("TRUNCATE shop.prices", "REVOKE CREATE ON SCHEMA other FROM staff", -1)]

with cluster() as s:
    job, admin, cases = Session(s.urls[0]), Session(s.urls[1]), []
    admin.must("SET lock_timeout = 20000", "CREATE ROLE loader", "CREATE ROLE staff", "CREATE SCHEMA shop", "CREATE SCHEMA other", "CREATE FUNCTION f() RETURNS int LANGUAGE sql STABLE AS 'SELECT 1'",
               "CREATE TABLE shop.prices (n int) PARTITION BY LIST (n)", "CREATE TABLE shop.rest PARTITION OF shop.prices DEFAULT")
    job.must("SET ROLE loader")
    for change, loss, wanted in CASES:
        admin.must("GRANT ALL ON SCHEMA shop, other TO staff", "GRANT ALL ON shop.prices TO staff", "GRANT staff TO loader",
                   "GRANT ALL ON FUNCTION f TO PUBLIC")
        job.must(f"BEGIN; {change}")
        admin.must(loss)
        cases.append((f"{change} beside {loss}", job("COMMIT"), wanted))
    expect_all(*cases)
