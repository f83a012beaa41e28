"""S2: a query that fetches many rows by key, a piece at a time, must give each once, in order, and as it was when the query began."""
from rig import *

ROWS = 3000
KEYS = [k for k in range(ROWS) if k % 7]
WANTED = list(range(-600, ROWS + 600, 2))
LIST = ", ".join(map(str, WANTED[::-1] + WANTED[:400]))
FOUND = [k for k in KEYS if k % 2 == 0]


def width(k):
    return 24000 if k % 3 else 10


def check(s, text, wanted, ordered=False):
    rows = s.rows(text)
    expect((rows if ordered else sorted(rows)) == wanted, True, what=f"whether {text[:70]} ... {text[-40:]} is right ({len(rows)} rows of {len(wanted)})")


def of(keys):
    return [(k, width(k)) for k in keys]


with server() as c:
    s, rival = Session(c.url), Session(c.url)
    s.must("CREATE TABLE t (k int PRIMARY KEY, u int UNIQUE, v int, g int, body text)", "CREATE INDEX ON t (v)", "CREATE INDEX ON t (g)")
    for first in range(0, ROWS, 100):
        s.must(f"""INSERT INTO t SELECT n, n, n, n / 100, repeat('x', CASE WHEN n % 3 > 0 THEN 24000 ELSE 10 END)
            FROM generate_series({first}, {first + 99}) n WHERE n % 7 > 0""")
    select = "SELECT k, length(body) FROM t WHERE"
    for column in "kuv":
        check(s, f"{select} {column} IN ({LIST})", of(FOUND))
        check(s, f"{select} {column} IN ({LIST}) ORDER BY {column}", of(FOUND), True)
        check(s, f"{select} {column} IN ({LIST}) ORDER BY {column} DESC LIMIT 900", of(FOUND[::-1][:900]), True)
        check(s, f"{select} {column} BETWEEN 100 AND 600", of(k for k in KEYS if 100 <= k <= 600))
        check(s, f"{select} {column} IN ({LIST}) OR {column} > 2900", of(k for k in KEYS if k % 2 == 0 or k > 2900))
        check(s, f"SELECT count(*), sum(length(body)) FROM t WHERE {column} IN ({LIST})", [(len(FOUND), sum(map(width, FOUND)))])
        outer, on = f"generate_series(-50, {ROWS}) n", f"t.{column} = n AND length(body) > n % 20"
        passes = lambda n: 0 <= n < ROWS and n % 7 and width(n) > n % 20
        check(s, f"SELECT n, coalesce(k, -1) FROM {outer} LEFT JOIN t ON {on}", [(n, n if passes(n) else -1) for n in range(-50, ROWS + 1)])
        check(s, f"SELECT n FROM {outer} WHERE NOT EXISTS (SELECT FROM t WHERE {on})", [(n,) for n in range(-50, ROWS + 1) if not passes(n)])
    check(s, f"{select} v BETWEEN 0 AND {ROWS} AND g > 3", of(k for k in KEYS if k >= 400))
    check(s, f"{select} g IN (1, 2, 3, 4, 5, 6, 7, 8, 9)", of(k for k in KEYS if 100 <= k < 1000))
    groups = f"unnest(ARRAY{[*range(-1, 31), 5, 5]}) n"
    check(s, f"SELECT k, length(body) FROM {groups} JOIN t ON g = n AND v > n * 101", sorted(of(k for n in [*range(31), 5, 5] for k in KEYS if k // 100 == n and k > n * 101)))
    check(s, f"SELECT n FROM {groups} WHERE EXISTS (SELECT FROM t WHERE g = n AND length(body) = 10)", sorted((n,) for n in [*range(30), 5, 5]))

    # Neither its own transaction's later writes nor a rival's reach a cursor, or a loop, that has begun.
    s.must("""CREATE FUNCTION total(query text) RETURNS int LANGUAGE plpgsql AS $$ DECLARE r record; n int = 0; BEGIN
        FOR r IN EXECUTE query LOOP IF n = 0 THEN DELETE FROM t WHERE k % 5 = 0; END IF; n = n + r.length; END LOOP; RETURN n; END $$""")
    for turn, (level, condition) in enumerate((level, condition) for level in ("READ COMMITTED", "REPEATABLE READ") for condition in (f"k IN ({LIST})", f"v IN ({LIST})")):
        s.must(f"BEGIN ISOLATION LEVEL {level}")
        expect(s(f"SELECT total('{select} {condition}')"), sum(map(width, FOUND)), what="the loop's total")
        s.must("ROLLBACK", f"BEGIN ISOLATION LEVEL {level}", "DELETE FROM t WHERE k = 2", f"DECLARE c CURSOR FOR {select} {condition}")
        rows = s.rows("FETCH 5 FROM c")
        gone = [k for k in FOUND if k % 100 == 12 + 2 * turn]
        rival.must(f"DELETE FROM t WHERE k = ANY(ARRAY{gone})")
        s.must("DELETE FROM t WHERE k IN (1000, 2000, 2990)", "INSERT INTO t VALUES (2800, 2800, 2800, 28, '')")
        rows += s.rows("FETCH ALL FROM c")
        s.must("ROLLBACK")
        expect(sorted(rows) == of(k for k in FOUND if k != 2), True, what=f"whether a cursor under {level} keeps to its rows")
        FOUND = [k for k in FOUND if k not in gone]
