"""S1: A statement loses all its rows but the last, and reports them as written, if its trigger calls a stable function that reads the table and catches an error.

Promises: D296, D297.
Cause: the function's query has the statement's earlier rows written (`keep_apart` in crates/sql/executor/src/routine/nesting.rs), within the
savepoint of its block. Only a volatile routine wrote them before it made its savepoint.
0.4.0 has it too. Control: it holds with ON_POSTGRES=1, and if the function is volatile (the first case).
"""
from rig import *


def stored(volatility):
    a.must("TRUNCATE orders", f"ALTER FUNCTION first_order {volatility}")
    return f"the rows written and stored, with a {volatility} function", (a("INSERT INTO orders VALUES (1, 10), (2, 20), (3, 30)"), a("SELECT count(*) FROM orders")), (3, 3)


with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE orders (id int PRIMARY KEY, fan int, first int)",
           """CREATE FUNCTION first_order(buyer int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE known int; BEGIN
                  SELECT id INTO STRICT known FROM orders WHERE fan = buyer; RETURN known;
              EXCEPTION WHEN no_data_found THEN RETURN NULL; END $$""",
           "CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.first := first_order(NEW.fan); RETURN NEW; END'",
           "CREATE TRIGGER note BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION note()")
    expect_all(stored("volatile"), stored("stable"))
