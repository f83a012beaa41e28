"""S2: At PostgreSQL's READ COMMITTED, a `MERGE` that has waited inserts for a pair that had no action, if its rival has ended that pair.

It must still insert for a row that had no match, and for one whose match it was to change. Promises: D116, D240. It holds with ON_POSTGRES=1.
"""
from rig import *
from _scenes import blocked, read_committed

UPDATE, INSERT = "WHEN MATCHED AND p.price <> f.price THEN UPDATE SET price = f.price", "WHEN NOT MATCHED THEN INSERT VALUES (f.id, f.price)"
UNTOUCHED = [(3, 99), (7, 70), (60, 60)]
USUAL = (3, [(1, 11), (4, 41), (5, 50)])
CASES = [
    (f"MERGE INTO {{}} p USING feed f ON p.id = f.id {UPDATE} {INSERT}", USUAL),
    (f"WITH f AS MATERIALIZED (SELECT * FROM feed) MERGE INTO {{}} p USING f ON p.id + 0 = f.id {UPDATE} {INSERT}", USUAL),
    (f"DO $$BEGIN MERGE INTO {{}} p USING feed f ON p.id = f.id {UPDATE} {INSERT}; END$$", (-1, USUAL[1])),
    (f"MERGE INTO {{}} p USING feed f ON p.id = f.id WHEN MATCHED AND p.price = f.price THEN DO NOTHING WHEN MATCHED THEN DELETE {INSERT}", (3, [(4, 41), (5, 50)])),
    (f"MERGE INTO {{}} p USING feed f ON p.id = f.id {UPDATE}", (1, [(1, 11)])),
    ("MERGE INTO {} p USING feed f ON p.id = f.id WHEN MATCHED AND p.id IN (1, 4) THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (0, 0)", (3, [(0, 0), (0, 0)])),
]


def after_a_wait(table, merge, count, rows):
    a.must(f"DELETE FROM {table}", f"INSERT INTO {table} SELECT id, 10 * id FROM unnest(ARRAY[1, 2, 3, 4, 6, 7]) id", "BEGIN",
           f"DELETE FROM {table} WHERE id IN (2, 4)", f"UPDATE {table} SET price = 99 WHERE id IN (1, 3)", f"UPDATE {table} SET id = 60 WHERE id = 6")
    answer = blocked(b, merge, watcher)
    a.must("COMMIT")
    return merge, (answer.result(20), a.rows(f"SELECT id, price FROM {table} ORDER BY id")), (count, sorted(UNTOUCHED + rows))


with server() as s:
    a, b, watcher = read_committed(s, 3)
    a.must("CREATE TABLE feed (id int PRIMARY KEY, price int)", "INSERT INTO feed VALUES (1, 11), (2, 20), (3, 30), (4, 41), (5, 50), (6, 60), (7, 70)",
           "CREATE TABLE plain (id int, price int, number serial PRIMARY KEY)", "CREATE INDEX ON plain (id)",
           "CREATE TABLE watched (id int, price int)", "CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'",
           "CREATE TRIGGER pass BEFORE INSERT ON watched FOR EACH ROW EXECUTE FUNCTION pass()",
           "CREATE TABLE parted (id int, price int) PARTITION BY RANGE (id)", "CREATE TABLE low PARTITION OF parted FOR VALUES FROM (0) TO (3)",
           "CREATE TABLE high PARTITION OF parted DEFAULT", "CREATE INDEX ON parted (id)")
    expect_all(*(after_a_wait(table, merge.format(table), *wanted) for table in ("plain", "watched", "parted") for merge, wanted in CASES))
