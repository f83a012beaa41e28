"""S2: a WITH query that locks or has effects is run to its end under an outer LIMIT, so one worker takes every job's lock.

PostgreSQL's manual promises that only as many rows of a WITH query are made as the parent fetches. The Que job queue relies on it.
`Execution::cte_rows` in crates/sql/executor/src/execute/operators.rs collects all rows of a query that is not inlined before it gives the
first. So all rows are locked, a volatile function is called for all of them, and an endless recursive query fails with 53200.
Fix: keep the query's cursor open and fill its rows as readers ask for them. Only one that writes must be run to its end.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    first, second = Session(s.url), Session(s.url)
    first.must("CREATE TABLE jobs (id int PRIMARY KEY)", "INSERT INTO jobs SELECT generate_series(1, 5)",
               "CREATE TABLE wallets (id int PRIMARY KEY, balance int)", "INSERT INTO wallets SELECT generate_series(1, 5), 100",
               "CREATE FUNCTION charge(w int) RETURNS bool LANGUAGE sql AS 'UPDATE wallets SET balance = balance - 30 WHERE id = w RETURNING true'")
    take = """WITH RECURSIVE tried AS (
                  SELECT id, pg_try_advisory_lock(id) AS locked FROM (SELECT min(id) AS id FROM jobs) AS head
                  UNION ALL
                  SELECT id, pg_try_advisory_lock(id) FROM (SELECT (SELECT min(id) FROM jobs WHERE id > tried.id) AS id
                                                            FROM tried WHERE id IS NOT NULL LIMIT 1) AS next)
              SELECT id FROM tried WHERE locked LIMIT 1"""
    taken = [first(take), second(take)]
    done = first("WITH tries AS (SELECT id, charge(id) AS paid FROM jobs) SELECT id FROM tries WHERE paid LIMIT 1")
    expect_all(("the jobs that two workers take", taken, [1, 2], ["0A000"] * 2),
               ("wallets charged by a query that stops at the first success", first("SELECT count(*) FROM wallets WHERE balance < 100"), int(done != "0A000")))
