"""S5: under PostgreSQL's READ COMMITTED, a transaction fails with 40001 if a function that it calls is replaced while it waits for a row.

Seen on 18dfe327. docs/routines.md promises that a function which is merely called may be replaced meanwhile.
"""
from rig import *
from _scenes import read_committed

FEE = "CREATE OR REPLACE FUNCTION fee() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN {}; END'"
BODY = "BEGIN UPDATE carts SET n = 2 * n; UPDATE carts SET fee = fee(); END"
BILL = "CREATE OR REPLACE PROCEDURE bill() LANGUAGE plpgsql AS '{}'"
CASES = [
    (f"DO '{BODY}'", FEE.format(2), 2),
    ("CALL bill()", FEE.format(2), 2),
    ("CALL bill()", BILL.format(f"{BODY};"), 1),
    ("UPDATE carts SET n = 2 * n, fee = fee()", FEE.format("1 + 0"), 1),
]
with server() as s:
    a, b, c = read_committed(s, 3)
    a.must("CREATE TABLE carts (id int PRIMARY KEY, n int, fee int)", "INSERT INTO carts VALUES (1, 1)")
    cases = []
    for statement, replacement, fee in CASES:
        a.must(FEE.format(1), BILL.format(BODY), "UPDATE carts SET n = 1, fee = 0", "BEGIN; UPDATE carts SET n = 2 * n")
        b.must("BEGIN")
        waiting = b.waiting(statement, 0.02)
        while not waiting.done() and not c("SELECT count(*) FROM pg_locks WHERE NOT granted"):
            time.sleep(0.02)
        c.must(replacement)
        a.must("COMMIT")
        waiting.result(20)
        cases.append((f"{statement}, beside {replacement}", (b("COMMIT"), c.rows("SELECT n, fee FROM carts")), (-1, [(4, fee)])))
    expect_all(*cases)
