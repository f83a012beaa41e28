"""S2: a change of schema passes over other sessions' temporary indexes, so their entries may no longer be what their expressions give.

Such an index must serve no query and let in no duplicate, until its session has rebuilt it. One whose meaning is as it was must go on working.
"""
from rig import *
from _roles import *


def function(name, body, argument="int", result="int"):
    return f"CREATE OR REPLACE FUNCTION {name}({argument}) RETURNS {result} IMMUTABLE LANGUAGE sql AS 'SELECT {body}'"


def start(*statements):
    """A new session with a thousand rows, while `fee` is the identity."""
    admin.must(function("base", "$1"), function("fee", "base($1)"))
    eve = log_in(s.url, "eve")
    eve.must("CREATE TEMP TABLE bait (n int, note text)", "INSERT INTO bait SELECT generate_series(1, 1000)", *statements)
    return eve


def uses_index(eve):
    return "by_fee" in str(eve.rows("EXPLAIN SELECT n FROM bait WHERE fee(n) = 105"))


def found(eve, fee):
    return eve.rows(f"SELECT n FROM bait WHERE fee(n) = {fee} ORDER BY n")


PLAIN, UNIQUE = "CREATE INDEX by_fee ON bait (fee(n))", "CREATE UNIQUE INDEX by_fee ON bait (fee(n))"
CHANGES = [
    [function("fee", "$1 + 100")],
    [function("base", "$1 + 100")],
    ["DROP FUNCTION base", function("base", "$1 + 100")],
]
# None of these rebuilds the index.
HER_OWN = ["CREATE TEMP TABLE other ()", "ALTER TABLE bait ADD more int", "BEGIN", "REINDEX TABLE bait", "ROLLBACK"]

with cluster() as s:
    admin = Session(s.url)
    admin.must("CREATE USER eve")

    for change in CHANGES:
        eve = start(PLAIN, "PREPARE find AS SELECT n FROM bait WHERE fee(n) = 105", "EXECUTE find")
        expect(uses_index(eve), True, what="whether the new index is used")
        admin.must(*change)
        expect(eve("EXECUTE find"), 5, what=f"a prepared query after {change}")
        eve.must(*HER_OWN, "INSERT INTO bait VALUES (5)", "DELETE FROM bait WHERE n = 6", "UPDATE bait SET n = 6 WHERE n = 7")
        expect([found(eve, fee) for fee in (105, 106, 107)], [[(5,), (5,)], [(6,)], []], what=f"her rows after {change}")
        eve.must("REINDEX TABLE bait")
        expect((uses_index(eve), found(eve, 105)), (True, [(5,), (5,)]), what="the rebuilt index")

        eve = start(UNIQUE)
        admin.must(*change)
        for _ in range(2):
            expect(found(eve, 105), [(5,)], what=f"a unique key after {change}")
            expect(eve("INSERT INTO bait VALUES (5)"), "55000", what="a duplicate")
            expect(eve("INSERT INTO bait VALUES (5) ON CONFLICT DO NOTHING"), "55000", what="a duplicate that is to be skipped")
            expect(eve("UPDATE bait SET n = 5 WHERE n = 6"), "55000", what="an update to a duplicate")
            eve.must(*HER_OWN, "DROP TABLE other", "ALTER TABLE bait DROP more")
        eve.must("REINDEX INDEX by_fee")
        expect([eve(f"INSERT INTO bait VALUES ({n})") for n in (5, 1001)], ["23505", 1], what="inserts after REINDEX")

    eve = start(PLAIN)
    admin.must(function("fee", "$1 + 100"))
    eve.must("INSERT INTO bait VALUES (2000)")
    admin.must(function("fee", "base($1)"))
    expect(found(eve, 2000), [(2000,)], what="a row that was written before the old body came back")

    eve = start("CREATE INDEX by_fee ON bait (n) WHERE fee(n) > 1000")
    admin.must(function("fee", "$1 + 100"))
    expect(eve("SELECT count(*) FROM bait WHERE fee(n) > 1000 AND n = 950"), 1, what="a row that a predicate has come to admit")

    eve = start(UNIQUE)
    admin.must(function("fee", "$1 / 10"))
    expect(eve("REINDEX TABLE bait"), "23505", what="a rebuild over rows that now clash")
    eve.must("TRUNCATE bait")
    expect([eve(f"INSERT INTO bait VALUES ({n})") for n in (11, 12)], [1, "23505"], what="inserts after TRUNCATE")

    eve = start(UNIQUE, "DELETE FROM bait")
    admin.must(function("fee", "$1 / 10"))
    expect(eve("INSERT INTO bait SELECT generate_series(1, 200000)"), "23505", "55000", what="a load of duplicates")

    eve = start()
    admin.must("BEGIN", function("fee", "$1 + 100"))
    eve.must(UNIQUE)
    admin.must("COMMIT")
    expect((found(eve, 105), eve("INSERT INTO bait VALUES (5)")), ([(5,)], "55000"), what="an index that the change never saw")

    admin.must("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'")
    for level in ("REPEATABLE READ", "READ COMMITTED"):
        eve = start(UNIQUE, f"BEGIN ISOLATION LEVEL {level}", "INSERT INTO bait VALUES (2000)", "SAVEPOINT s")
        admin.must(function("fee", "$1 + 100"))
        for _ in range(2):
            expect(eve("INSERT INTO bait VALUES (2000)"), "23505", "55000", "40001", what=f"a duplicate within {level}")
            eve("ROLLBACK TO s")
        eve("COMMIT")
        expect(found(eve, 2100), eve.rows("SELECT n FROM bait WHERE n = 2000"), what=f"her row after {level}")

    eve = start(UNIQUE)
    admin.must("CREATE TABLE unrelated ()", function("fee", "base($1)"), "ALTER FUNCTION fee RENAME TO toll", "ALTER FUNCTION toll RENAME TO fee")
    eve.must("BEGIN", "TRUNCATE bait", "SELECT 1", "ROLLBACK", *HER_OWN, "ALTER TABLE bait RENAME note TO remark")
    expect((uses_index(eve), eve("INSERT INTO bait VALUES (5)")), (True, "23505"), what="an index whose meaning is as it was")

    eve = start(function("pg_temp.own", "$1"), "CREATE UNIQUE INDEX ON bait (pg_temp.own(n))", function("pg_temp.own", "$1 + 1"))
    expect([eve(f"INSERT INTO bait VALUES ({n})") for n in (5, 1001)], ["23505", 1], what="inserts after her own change")

    admin.must("CREATE TYPE mood AS ENUM ('calm')", function("label", "$1::text", "mood", "text"))
    eve = start("CREATE TEMP TABLE moods (m mood)", "CREATE INDEX ON moods (label(m))")
    admin.must("ALTER TYPE mood ADD VALUE 'glad'")
    eve.must("INSERT INTO moods VALUES ('glad')")
    admin.must("ALTER TYPE mood RENAME VALUE 'glad' TO 'merry'")
    expect(eve("SELECT count(*) FROM moods WHERE label(m) = 'merry'"), 1, what="a row whose label was added and renamed")
