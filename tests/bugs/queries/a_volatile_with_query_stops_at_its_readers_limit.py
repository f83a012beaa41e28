"""S2: a WITH query that calls a volatile function runs to its end, past its reader's LIMIT, if that is in a subquery or under an aggregate or an INSERT.

A batch of two refunds makes all 50. The usual search for an unused random code, by a recursion with LIMIT 1, never ends.
PostgreSQL documents that a WITH query makes only the rows that are fetched. Here that holds only if the LIMIT is at the top of the statement.
Promises: D50 and D245 (recursive WITH works).
Cause: such a query is not inlined, and `leads_to` (crates/sql/executor/src/query/operators.rs) looks for the LIMIT only from the root of the plan,
through a few kinds of node. Otherwise `cte_rows` makes all rows.
Seen on 088d0b04, 3 of 3. Control: CONTROL=1 runs the same queries as whole statements, and holds. So does ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from rig import *

BATCH = "WITH done AS (SELECT refund(id) FROM orders) SELECT * FROM done LIMIT 2"
CODE = """WITH RECURSIVE tries (code) AS (SELECT md5(random()::text) UNION ALL SELECT md5(random()::text) FROM tries)
          SELECT code FROM tries WHERE code NOT IN (SELECT code FROM vouchers) LIMIT 1"""

with server() as s:
    session = Session(s.url)
    session.must(
        "CREATE TABLE orders AS SELECT generate_series(1, 50) AS id", "CREATE TABLE refunds (id int)", "CREATE TABLE mails (id int)",
        "CREATE TABLE vouchers (code text PRIMARY KEY)",
        "CREATE FUNCTION refund(id int) RETURNS int LANGUAGE sql AS 'INSERT INTO refunds VALUES ($1) RETURNING id'",
        "SET statement_timeout = '2s'")

    def within(frame, query):
        return session.rows(query if os.environ.get("CONTROL") else frame.format(query))

    def refunds(frame):
        session.must("DELETE FROM refunds")
        within(frame, BATCH)
        return f"refunds by {frame}", session("SELECT count(*) FROM refunds"), 2

    def failure(frame):
        answer = within(frame, CODE)
        return f"the error of {frame}", answer if isinstance(answer, str) else None, None

    expect_all(refunds("INSERT INTO mails {}"), refunds("SELECT count(*) FROM ({}) batch"),
               failure("INSERT INTO vouchers {}"), failure("INSERT INTO vouchers VALUES (({}))"))
