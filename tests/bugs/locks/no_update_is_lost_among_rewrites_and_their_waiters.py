"""S1: At PostgreSQL's READ COMMITTED, a statement that waits while its table is copied could lose an update, or miss a row that was always there.

A guard, which has never been seen to fail. Two clients rewrite one table, and ten make small changes in many spellings. Every statement adds 1 to `n` in each
row that it reports. The rows of `uid` up to ROWS are never deleted, but their keys move. SEED chooses the statements.

Promises: B4, D39, D92.
"""
# Slow set: takes long, takes gigabytes, depends on a race.
from collections import Counter

from rig import *

ROWS, HOT, SECONDS = 60_000, 12, int(os.environ.get("SECONDS_OF_LOAD", 40))
SEED = os.environ.get("SEED") or random.randrange(10**6)
REFILL = "n = n + 1, filler = reverse(filler)"
# Each is a transaction's statements, and the number of lasting rows to which it adds 1.
LARGE = [([f"UPDATE t SET {REFILL} WHERE uid <= {ROWS}"], ROWS),
         ([f"UPDATE t SET {REFILL}, side = 1 - side WHERE uid <= {ROWS}"], ROWS),
         ([f"UPDATE t SET {REFILL}, id = CASE WHEN uid <= {HOT} THEN -id ELSE id END WHERE uid <= {ROWS}"], ROWS),
         ([f"UPDATE t SET {REFILL} WHERE uid <= {ROWS // 2}", f"UPDATE t SET {REFILL} WHERE uid > {ROWS // 2} AND uid <= {ROWS}"], ROWS),
         ([f"UPDATE t SET id = -id WHERE uid <= {HOT}", f"UPDATE t SET {REFILL} WHERE uid <= {ROWS}", f"UPDATE t SET id = -id WHERE uid <= {HOT // 2}"], ROWS),
         ([f"UPDATE t SET {REFILL} WHERE uid <= {ROWS}", f"UPDATE t SET {REFILL} WHERE uid <= {ROWS}"], 2 * ROWS),
         ([f"DELETE FROM t WHERE uid > {ROWS}", f"UPDATE t SET {REFILL}"], None),
         (["INSERT INTO t SELECT n, n, 0, 0, '' FROM nextval('strangers') n", f"UPDATE t SET {REFILL} WHERE uid <= {ROWS}"], ROWS)]
SMALL = [["UPDATE t SET n = n + 1 WHERE uid = {0}"], ["UPDATE t SET n = n + 1 WHERE id IN ({0}, -{0})"], ["UPDATE t SET n = n + 1 WHERE uid + 0 = {0}"],
         ["UPDATE t SET n = t.n + 1 FROM (VALUES ({0})) v (uid) WHERE t.uid = v.uid"],
         ["WITH old AS (SELECT uid, n FROM t WHERE uid = {0} FOR UPDATE) UPDATE t SET n = old.n + 1 FROM old WHERE t.uid = old.uid"],
         ["INSERT INTO t VALUES (10000000 + {0}, {0}, 0, 0, '') ON CONFLICT (uid) DO UPDATE SET n = t.n + 1"],
         ["MERGE INTO t USING (VALUES ({0})) v (uid) ON t.uid = v.uid WHEN MATCHED THEN UPDATE SET n = t.n + 1"],
         ["SELECT n FROM t WHERE uid = {0} FOR UPDATE", "UPDATE t SET n = {1} + 1 WHERE uid = {0}"],
         ["LOCK TABLE t IN SHARE ROW EXCLUSIVE MODE", "SELECT n FROM t WHERE uid = {0}", "UPDATE t SET n = {1} + 1 WHERE uid = {0}"]]


def transact(session, texts, uid=None):
    """Gives the counts of its writes, or None if it failed."""
    counts, value = [], None
    try:
        with session.connection.transaction():
            for text in texts:
                cursor = session.connection.execute(text.format(uid, value))
                if text.startswith("SELECT"):
                    rows = cursor.fetchall()
                    expect(len(rows), 1, what=f"the rows of {text}")
                    value = rows[0][0]
                elif "n + 1" in text or "{1}" in text:
                    counts.append(cursor.rowcount)
    except (psycopg.errors.SerializationFailure, psycopg.errors.DeadlockDetected) as error:
        failures[str(error)[:70]] += 1
        return None
    return counts


def client(index):
    dice, session, added = random.Random(f"{SEED} {index}"), Session(c.urls[index % 2]), Counter()
    session.must("SET statement_memory_limit = '96MB'; SET statement_priority = foreground; SET statement_timeout = '2min'")
    while time.monotonic() < end:
        if index < 2:
            texts, rows = dice.choice(LARGE)
            if counts := transact(session, texts):
                expect(sum(counts) if rows else min(ROWS, sum(counts)), rows or ROWS, what=f"the count of {texts}")
                added["all"] += (rows or ROWS) // ROWS
            time.sleep(dice.uniform(0, 3))
        else:
            texts, uid = dice.choice(SMALL), dice.randint(1, HOT)
            if counts := transact(session, texts, uid):
                expect(counts, [1], what=f"the count of {texts}")
                added[uid] += 1
            time.sleep(dice.uniform(0, 0.3))
    return added


print("SEED", SEED)
failures = Counter()
with cluster(gateways=2) as c:
    Session(c.url).must("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'")
    owner = Session(c.url)
    owner.must(f"CREATE SEQUENCE strangers START {ROWS + 1}", "CREATE TABLE t (id int PRIMARY KEY, uid int UNIQUE, side int, n int, filler text)",
               f"INSERT INTO t SELECT n, n, 0, 0, repeat(md5(n::text), 47) FROM generate_series(1, {ROWS}) n")
    end = time.monotonic() + SECONDS
    added = sum((job.result() for job in [meanwhile(client, index) for index in range(12)]), Counter())
    print(dict(added), dict(failures))
    assert added["all"] > 1, "too few rewrites were committed"
    expect(owner.rows(f"SELECT uid, n FROM t WHERE uid <= {HOT} ORDER BY 1"), [(uid, added[uid] + added["all"]) for uid in range(1, HOT + 1)], what="the hot rows")
    expect(owner.rows(f"SELECT n, count(*) FROM t WHERE uid BETWEEN {HOT + 1} AND {ROWS} GROUP BY 1"), [(added["all"], ROWS - HOT)], what="the other rows")
