"""S1: at READ COMMITTED, loops that write back what their locking queries have read must lose no update, whatever has changed a row before its turn.

It guards the second test of a changed row (crates/sql/executor/src/execute/row_in_turn.rs).
"""
# Slow set: takes long, depends on a race.
import random

from rig import *
from _scenes import read_committed

QUERIES = [
    "SELECT id, n FROM counters WHERE yes() ORDER BY id FOR UPDATE",
    "SELECT id, n FROM counters ORDER BY id FOR UPDATE SKIP LOCKED",
    "SELECT id, n FROM counters ORDER BY n LIMIT 15 FOR NO KEY UPDATE SKIP LOCKED",
    "SELECT id, n, nextval('numbers') FROM counters WHERE id % 3 = 0 ORDER BY id FOR UPDATE",
    "SELECT id, n FROM counters JOIN kinds ON kind = id % 2 FOR UPDATE OF counters SKIP LOCKED",
    "WITH mine AS (SELECT id, n FROM counters WHERE id % 2 = 0 ORDER BY id FOR UPDATE) TABLE mine",
]
OTHERS = [
    "WITH done AS (UPDATE counters SET n = n + 1 WHERE id = {0} RETURNING id) INSERT INTO log SELECT id FROM done",
    "BEGIN; SELECT FROM counters WHERE id = {0} FOR UPDATE; COMMIT",
    "BEGIN; WITH gone AS (DELETE FROM counters WHERE id = {0} RETURNING *) INSERT INTO kept TABLE gone; INSERT INTO counters TABLE kept; DELETE FROM kept; COMMIT",
]
LOOP = """DO $$ DECLARE r record; BEGIN FOR r IN {} LOOP
    UPDATE counters SET n = r.n + 1 WHERE id = r.id; INSERT INTO log VALUES (r.id); END LOOP; END $$"""


def work(session, end):
    session.must("CREATE TEMPORARY TABLE kept (id int, n int)")
    answers = []
    while time.monotonic() < end:
        answers.append(session(random.choice([*map(LOOP.format, QUERIES), *(it.format(random.randint(1, 30)) for it in OTHERS)])))
    return answers


with server() as s:
    admin, *sessions = read_committed(s, 7)
    admin.must("CREATE TABLE counters (id int PRIMARY KEY, n int); CREATE TABLE log (id int); CREATE SEQUENCE numbers",
               "INSERT INTO counters SELECT generate_series(1, 30), 0; CREATE TABLE kinds AS SELECT generate_series(0, 1) AS kind",
               "CREATE FUNCTION yes() RETURNS bool LANGUAGE plpgsql AS 'begin RETURN true; END'")
    end = time.monotonic() + 15
    answers = [answer for worker in [meanwhile(work, it, end) for it in sessions] for answer in worker.result(120)]
    errors = [it for it in answers if isinstance(it, str)]
    print(len(answers), "statements, with these errors:", errors)
    expect_all(("errors", [it for it in errors if it not in ("40001", "40P01")], []),
               ("counters that match the log", admin("SELECT count(*) FROM counters WHERE n = (SELECT count(*) FROM log WHERE log.id = counters.id)"), 30))
