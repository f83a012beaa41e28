"""S2: Guards the ways by which a value that is older than its domain's check may go. No other value that breaks a check may go there.

Promise: D50. It holds with ON_POSTGRES=1.
"""
from rig import Session, expect_all, server


def do(declarations, body=""):
    return f"DO $$DECLARE {declarations}; BEGIN {body} END$$"


OLD = "x t.n%TYPE := (SELECT n FROM t)"
CASES = [
    ("INSERT INTO archive SELECT id, n + 1 FROM t", "23514"),
    ("INSERT INTO archive VALUES (1, (SELECT n FROM t)), (1, 500)", "23514"),
    ("INSERT INTO archive TABLE t UNION ALL SELECT 1, 501", "23514"),
    ("INSERT INTO archive SELECT 2, n FROM t", "23514"),
    ("INSERT INTO archive TABLE t", 1),
    ("UPDATE archive SET n = 500", "23514"),
    ("UPDATE archive SET id = 2, n = t.n FROM t", "23514"),
    ("UPDATE archive SET id = 3, n = t.n FROM t", 1),
    ("INSERT INTO archive SELECT 3, n FROM t ON CONFLICT (id) DO UPDATE SET n = excluded.n + 1", "23514"),
    ("INSERT INTO archive SELECT 3, n FROM t ON CONFLICT (id) DO UPDATE SET n = excluded.n", 1),
    (do("x t.n%TYPE := 500"), "23514"),
    (do(f"{OLD}; y x%TYPE := x + 1"), "23514"),
    (do(f"{OLD}; y x%TYPE := x"), -1),
    (do("x int := 500", "DECLARE x t.n%TYPE := x; BEGIN END;"), "23514"),
    (do("r t := ROW(1, 500)"), "23514"),
    (do("r record; s record", "SELECT * INTO r FROM t; SELECT 1 AS id, 501 AS n INTO s;"
        "DECLARE q record := s; BEGIN INSERT INTO t VALUES (2, q.n); END;"), "23514"),
    (do(OLD, "EXECUTE 'INSERT INTO t VALUES (2, $1)' USING x + 1;"), "23514"),
    (do(OLD, "EXECUTE 'INSERT INTO t VALUES (2, $1 + 1)' USING x;"), "23514"),
    (do(OLD, "EXECUTE 'INSERT INTO t VALUES (2, $1), (3, $2)' USING x, 500;"), "23514"),
    (do("i int; x seats.price%TYPE := 1", "SELECT * INTO i, x FROM seats;"), "23502"),
    (do("r seats := ROW(1, 1)", "SELECT price INTO r.price FROM seats;"), "23502"),
    (do("r seats; s record", "SELECT * INTO r FROM seats; SELECT * INTO s FROM seats;"), -1),
]

with server() as s:
    a = Session(s.url)
    a.must("CREATE DOMAIN small AS int", "CREATE TABLE t (id int, n small)", "INSERT INTO t VALUES (1, 500)",
           "ALTER DOMAIN small ADD CHECK (VALUE < 100) NOT VALID",
           "CREATE DOMAIN cents AS int NOT NULL", "CREATE TABLE seats (id int, price cents)",
           "CREATE TABLE archive (id int PRIMARY KEY, n small) PARTITION BY LIST (id)",
           "CREATE TABLE reversed (n small, id int NOT NULL)", "ALTER TABLE archive ATTACH PARTITION reversed FOR VALUES IN (1)",
           "CREATE TABLE raised PARTITION OF archive FOR VALUES IN (2)", "CREATE TABLE rest PARTITION OF archive DEFAULT",
           "CREATE FUNCTION add_one() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.n := NEW.n + 1; RETURN NEW; END'",
           "CREATE TRIGGER add_one BEFORE INSERT ON raised FOR EACH ROW EXECUTE FUNCTION add_one()")
    expect_all(*[(text, a(text), wanted) for text, wanted in CASES])
