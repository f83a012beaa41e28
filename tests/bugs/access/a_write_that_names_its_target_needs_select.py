"""S3: a write that names a column or the row of its target needs `SELECT` on it, wherever the name stands. One that does not, needs none.

Only the second half has been seen to fail, on 782cca0b. The first guards its fix.
"""
from rig import *
from _roles import *

SOURCE = "(VALUES (2)) v (k)"
READS = [
    *(f"{write} RETURNING {shown}" for write in ("INSERT INTO seats VALUES (9)", "UPDATE seats SET n = 1", "DELETE FROM seats")
      for shown in ("n", "*", "seats.*", "seats", "seats.n", "public.seats.n", "(seats).n", "(seats).*", "n(seats)", "ROW(seats.*)", "to_json(seats)",
                    "(SELECT n)", "(SELECT seats.*::text)", "(SELECT max(x) FROM unnest(tags) x)", "CASE WHEN false THEN n END", "pg_typeof(n)")),
    "INSERT INTO seats VALUES (9) RETURNING xmax",
    "INSERT INTO seats AS s VALUES (9) RETURNING s.xmax",
    "INSERT INTO seats SELECT 9 FROM seats",
    "INSERT INTO seats VALUES (1) ON CONFLICT (n) DO NOTHING",
    "INSERT INTO seats VALUES (1) ON CONFLICT ON CONSTRAINT seats_pkey DO NOTHING",
    "INSERT INTO seats VALUES (1) ON CONFLICT (n) DO UPDATE SET tags = NULL",
    "UPDATE seats SET n = n + 1",
    "UPDATE seats SET n = (SELECT n)",
    "UPDATE seats SET (n, tags) = (SELECT n, '{}'::int[])",
    "UPDATE seats SET (n, tags) = ROW(seats.*)",
    "UPDATE seats SET tags[n] = 1",
    "UPDATE seats SET n = 1 FROM seats other",
    f"UPDATE seats s SET n = k FROM {SOURCE} WHERE s.n = k",
    f"UPDATE seats SET n = k FROM {SOURCE} RETURNING *",
    f"DELETE FROM seats USING {SOURCE} WHERE n = k",
    f"DELETE FROM seats USING {SOURCE} NATURAL JOIN seats other",
    "DELETE FROM seats USING (VALUES (1)) v (n) JOIN seats other USING (n)",
    "DELETE FROM seats WHERE seats IS NULL",
    "DELETE FROM seats WHERE false AND n = 1",
    "DELETE FROM seats WHERE EXISTS (SELECT seats.*)",
    f"DELETE FROM seats WHERE EXISTS (SELECT FROM {SOURCE} GROUP BY n)",
    f"DELETE FROM seats WHERE EXISTS (SELECT FROM {SOURCE} ORDER BY n)",
    f"DELETE FROM seats WHERE EXISTS (WITH w AS (SELECT n) SELECT FROM w)",
    f"DELETE FROM seats WHERE EXISTS (SELECT FROM {SOURCE}, LATERAL (VALUES (n)) w (k2))",
    "WITH gone AS (DELETE FROM seats RETURNING n) SELECT 1",
    "DO $$DECLARE x int; BEGIN DELETE FROM seats RETURNING n INTO x; END$$",
    "DELETE FROM shown RETURNING secret",
    "DELETE FROM shown WHERE secret = 'x'",
    "DELETE FROM shown RETURNING *",
    "UPDATE shown SET n = length(shown::text)",
    f"MERGE INTO seats USING {SOURCE} ON n = k WHEN MATCHED THEN DELETE",
    f"MERGE INTO seats USING {SOURCE} ON true WHEN MATCHED AND n = 1 THEN DELETE",
    f"MERGE INTO seats USING {SOURCE} ON true WHEN MATCHED THEN UPDATE SET n = n",
    f"MERGE INTO seats USING {SOURCE} ON true WHEN MATCHED THEN DO NOTHING",
    f"MERGE INTO seats USING seats other ON true WHEN MATCHED THEN DELETE",
    f"MERGE INTO closed USING {SOURCE} ON true WHEN MATCHED THEN DELETE",
    f"MERGE INTO closed USING {SOURCE} ON true WHEN NOT MATCHED THEN INSERT VALUES (k)",
]
BLIND = [
    "INSERT INTO seats VALUES (9) ON CONFLICT DO NOTHING RETURNING 1",
    "UPDATE seats SET n = (SELECT 3)",
    "UPDATE seats SET n = (SELECT n FROM (VALUES (3)) seats (n) WHERE seats.n > 0)",
    "UPDATE seats SET (n, tags) = (SELECT 3, ARRAY[random()::int])",
    "UPDATE seats SET tags[1] = 5",
    f"UPDATE seats SET n = k FROM {SOURCE} WHERE k = 2 RETURNING k - 1",
    f"DELETE FROM seats USING {SOURCE} NATURAL JOIN (VALUES (2)) w (k)",
    "DELETE FROM seats WHERE now() IS NOT NULL",
    "DELETE FROM shown RETURNING 1",
    f"MERGE INTO seats USING {SOURCE} ON k = 2 WHEN MATCHED AND k > 0 THEN UPDATE SET n = k",
]

with server() as s:
    Session(s.url).must("CREATE USER clerk", "CREATE TABLE seats (n int PRIMARY KEY, tags int[])", "INSERT INTO seats VALUES (1, '{7}')", "CREATE TABLE closed (n int)",
                        "CREATE VIEW shown AS SELECT n, 'x'::text AS secret FROM seats", "GRANT INSERT, UPDATE, DELETE ON seats, shown TO clerk")
    clerk = log_in(s.url, "clerk")

    def attempt(text):
        clerk.must("BEGIN")
        answer = clerk(text)
        clerk.must("ROLLBACK")
        return answer

    expect_all(*((text, attempt(text), "42501") for text in READS), *((text, attempt(text), 1) for text in BLIND))
