"""S1: A write that waits for ALTER COLUMN … TYPE stores its literal in the old type's form.

The cell is then garbage: a date in the year 2462302718688, or text in an integer column, which fails every later scan of the table
with XX001. A simple query's quoted literals are read by `as_template` (crates/sql/session/src/session/template.rs) as the types that
the plan gives them, but the `Prepared` keeps them as UNKNOWN. A second planning infers the new types, and runs with the old values.
Under PostgreSQL's READ COMMITTED that is any write, by `plan_under_table_locks` (session/run.rs). At the default level it is one whose
routine has waited for a row, by `query_with_routines`. Read the literals again whenever the statement is planned again, or at least
check that the new program's parameters have the types that they were read as. It shows every time.
"""
# Expected to fail until its bug is fixed.
from rig import *


def race(s, table, old, new, value, write):
    a, b = Session(s.urls[0]), Session(s.urls[1])
    a.must(f"CREATE TABLE {table} (id int PRIMARY KEY, v {old})",
           "BEGIN", "UPDATE wallets SET cents = 5", f"ALTER TABLE {table} ALTER v TYPE {new} USING v::{new}")
    written = b.waiting(write, 1)
    committed = a("COMMIT")
    written.result(30)
    return f"{write} (COMMIT gave {committed})", a(f"SELECT v::text FROM {table}"), *([value] if written.result() == 1 else [value, None])


with server() as s:
    Session(s.url).must("CREATE TABLE wallets (id int PRIMARY KEY, cents int)", "INSERT INTO wallets VALUES (1, 0)",
                        "CREATE FUNCTION pay() RETURNS int LANGUAGE plpgsql AS 'BEGIN UPDATE wallets SET cents = cents * 2; RETURN 1; END'")
    cases = [race(s, "orders", "text", "int", "42", "WITH placed AS (INSERT INTO orders VALUES (1, '42')) SELECT pay()")]
    Session(s.url)("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'")
    cases += [race(s, "seats", "text", "int", "42", "INSERT INTO seats VALUES (1, '42')"),
              race(s, "events", "timestamp", "date", "2028-07-01", "INSERT INTO events VALUES (1, '2028-07-01')")]
    expect_all(*cases)
