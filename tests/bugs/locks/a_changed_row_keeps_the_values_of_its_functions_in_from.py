"""S2: under PostgreSQL's READ COMMITTED, a loop left out a changed row if a volatile function in FROM was given that row's columns.

Seen on eaac8eb4. Each function must be called once for each row, and its values must stay with the partners that they were made for.
"""
from rig import *
from _scenes import read_committed, until

CASES = [
    ("jobs, noted(n) f", [(7, 3), (7, 3)]),
    ("jobs LEFT JOIN noted(n - 3) f ON true", [(7, None)]),
    ("jobs, LATERAL (SELECT n + (0 * random())::int AS f) x", [(7, 3)]),
    ("jobs JOIN sizes ON size > n, noted(size) f", [(7, 9), (7, 9)]),
]


def last_rows(source):
    """What the loop is given for job 100, which is changed during its first round, and whether any call was repeated."""
    rival.must("DROP TABLE IF EXISTS jobs, calls, seen; DROP SEQUENCE IF EXISTS begun, gate; CREATE SEQUENCE begun; CREATE SEQUENCE gate",
               "CREATE TABLE jobs (id int PRIMARY KEY, n int); CREATE TABLE calls (); CREATE TABLE seen (n int, f int)",
               "INSERT INTO jobs SELECT generate_series(1, 100), 3")
    query = f"SELECT id, n, f FROM {source} ORDER BY id FOR UPDATE OF jobs SKIP LOCKED"
    sweeper.must("BEGIN", query)
    calls = sweeper("SELECT count(*) FROM calls")
    sweeper.must("ROLLBACK")
    swept = meanwhile(sweeper.must, f"""DO $$ DECLARE job record; BEGIN FOR job IN {query} LOOP
        PERFORM nextval('begun'); WHILE NOT (SELECT is_called FROM gate) LOOP PERFORM pg_sleep(0.05); END LOOP;
        EXIT WHEN job.id > 100; INSERT INTO seen SELECT job.n, job.f WHERE job.id = 100; END LOOP; END $$""")
    assert until(lambda: rival("SELECT is_called FROM begun"), True, 30)
    rival.must("UPDATE jobs SET n = 7 WHERE id = 100", "SELECT nextval('gate')")
    swept.result(60)
    return rival.rows("SELECT * FROM seen"), rival("SELECT count(*) FROM calls") - calls


with server() as s:
    sweeper, rival = read_committed(s)
    rival.must("CREATE TABLE sizes (size) AS VALUES (5), (9)",
               """CREATE FUNCTION noted(n int) RETURNS SETOF int LANGUAGE plpgsql
                  AS 'BEGIN INSERT INTO calls DEFAULT VALUES; IF n > 0 THEN RETURN NEXT n; RETURN NEXT n; END IF; END'""")
    expect_all(*((source, last_rows(source), (wanted, 0)) for source, wanted in CASES))
