"""S5: a lone statement that takes over 2 s is tried 64 times beside small writers, and then fails with 40001.

Promise: D36 (with no fault and no overload, a single statement never needs a retry).
Cause: a turn lasts 2 s at most, and a longer transaction gets none (crates/commit/transaction/src/locks/turn.rs).
It holds with ON_POSTGRES=1.
"""
# Slow set: takes long.
from _sessions import *

CASES = (("a routine that reads the stock and lowers it", "SELECT slow_sale()", "UPDATE stock SET n = n - 1 WHERE id = 1"),
         ("a parent's DELETE", "DELETE FROM stock WHERE id = 2 AND pg_sleep(2.2) IS NOT NULL", "INSERT INTO orders VALUES (1)"))


def keep_writing(writer, text, is_over):
    answers = set()
    while not is_over.wait(0.02):
        answers.add(writer(text))
    return answers


with server() as s:
    (slow, *writers), cases = sessions(s, 5), []
    slow.must("CREATE TABLE stock (id int PRIMARY KEY, n int)", "INSERT INTO stock VALUES (1, 1000000), (2, 0)",
              "CREATE TABLE orders (item int REFERENCES stock)",
              """CREATE FUNCTION slow_sale() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
                 IF (SELECT n FROM stock WHERE id = 1) > 0 THEN PERFORM pg_sleep(2.2); UPDATE stock SET n = n - 1 WHERE id = 1; END IF;
                 RETURN 1; END $$""", "SET statement_timeout = '45s'")
    for what, statement, write in CASES:
        is_over = threading.Event()
        written = [meanwhile(keep_writing, writer, write, is_over) for writer in writers]
        cases.append((what, slow(statement), 1))
        is_over.set()
        cases.append((f"the writers beside {what}", set().union(*(it.result(20) for it in written)), {1}))
    expect_all(*cases)
