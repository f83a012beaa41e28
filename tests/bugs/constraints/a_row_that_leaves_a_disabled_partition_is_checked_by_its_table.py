"""S2: An UPDATE that moves a parent out of a partition whose triggers are disabled leaves an orphan, where PostgreSQL cascades or gives 23503.

Only the partition is disabled. For a move between partitions PostgreSQL fires the key's trigger of the partitioned table itself, which is still enabled.

Promise: D31 (foreign keys hold), and the change's "exactly the ends of foreign keys that PostgreSQL turns off".
Cause (read): `moves_of_parents` and `require_movable` ask `enforces` about the leaf, also for a row that crosses. With CASCADE, 3c6d0995 refused the move with 0A000.
Seen: in every run.
Control: ON_POSTGRES=1 holds. So does CONTROL=1, which disables nothing.
"""
from rig import *

MOVE = "UPDATE shows SET id = 15 WHERE id = 1"
CASES = [("NO ACTION", "early", [], MOVE), ("CASCADE", "early", [], MOVE)]

with server(journals=1) as s:
    sql, cases = Session(s.url), []
    for place, (action, disabled, steps, statement) in enumerate(CASES):
        sql.must(f"CREATE SCHEMA s{place}", f"SET search_path = s{place}", "CREATE TABLE shows (id int PRIMARY KEY) PARTITION BY RANGE (id)",
                 "CREATE TABLE early PARTITION OF shows FOR VALUES FROM (0) TO (10)", "CREATE TABLE late PARTITION OF shows FOR VALUES FROM (10) TO (20)",
                 f"CREATE TABLE seats (id int PRIMARY KEY, show int REFERENCES shows ON UPDATE {action})", "INSERT INTO shows VALUES (1)", "INSERT INTO seats VALUES (1, 1)",
                 *[f"ALTER TABLE {disabled} DISABLE TRIGGER ALL"] * (not os.environ.get("CONTROL")), *steps)
        answer = sql(statement)
        cases.append((f"the orphans after `{statement}` under {action} answered {answer}", sql("SELECT count(*) FROM seats WHERE show NOT IN (SELECT id FROM shows)"), 0))
    expect_all(*cases)
