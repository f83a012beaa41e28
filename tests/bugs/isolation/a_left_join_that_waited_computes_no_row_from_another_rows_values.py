"""S1: At PostgreSQL's READ COMMITTED, a locking query with a left join that has waited joins and computes a row that nobody changed from the values of another row. An update by that value damages it.

Promises: D116, D240. It takes over 32 rows before the left join, and a column that an earlier join reads but the select list does not.
Cause: `lookup_join` reads a batch ahead, and then puts back only the live slots of each row. For a changed row `before` also writes `change.now` to
slots that are not live. Nothing undoes that, so the left input, which is in the middle of a later row's partners, goes on with the changed row's values.
Possible fix: if a batch has `changes`, keep the frame as it was when the batch was full, and put it back when the batch is done.
Seen in every run. A regression of 83c19a49: the binary before it and 0.4.0 hold. It holds with ON_POSTGRES=1. A rival that changes no value is the control.
"""
from _scenes import blocked, read_committed
from rig import expect_all, server

OFFERS = """SELECT count(*) FROM (SELECT a.id, s.name FROM accounts a JOIN items i ON i.shop = a.shop AND i.price <= a.balance
                                  LEFT JOIN suppliers s ON s.id = i.id FOR UPDATE OF a) offers"""
CHARGE = """WITH due AS (SELECT a.id, d.rest, s.name FROM accounts a
                         CROSS JOIN LATERAL (SELECT i.id, a.balance - i.price AS rest FROM items i WHERE i.shop = a.shop) d
                         LEFT JOIN suppliers s ON s.id = d.id FOR UPDATE OF a)
            UPDATE accounts a SET balance = (SELECT min(rest) FROM due WHERE due.id = a.id) WHERE a.id IN (SELECT id FROM due) AND a.id > 1
            RETURNING a.id, a.balance"""


def after_a_wait(statement, amount):
    a.must("UPDATE accounts SET balance = 100 * id", "BEGIN", f"UPDATE accounts SET balance = balance + {amount} WHERE id = 1")
    answer = blocked(b, statement, watcher)
    a.must("COMMIT")
    return sorted(answer.result(20))


with server() as s:
    a, b, watcher = read_committed(s, 3)
    a.must("CREATE TABLE accounts (id int PRIMARY KEY, shop int, balance int)", "INSERT INTO accounts SELECT g, 1, 0 FROM generate_series(1, 8) g",
           "CREATE TABLE items (id int PRIMARY KEY, shop int, price int)", "CREATE INDEX ON items (shop)",
           "INSERT INTO items SELECT g, 1, 10 * g FROM generate_series(1, 7) g",
           "CREATE TABLE suppliers (id int PRIMARY KEY, name text)", "INSERT INTO suppliers SELECT g, 's' FROM generate_series(1, 3000) g")
    charged = [(n, 100 * n - 70) for n in range(2, 9)]
    expect_all(*((f"the balances after account 1 got {amount:+}", after_a_wait(CHARGE, amount), charged) for amount in (0, 1)),
               *((f"the offers after account 1 got {amount:+}", after_a_wait(OFFERS, amount), [(count,)]) for amount, count in ((0, 56), (-65, 52))))
