"""S2: While `ADD CONSTRAINT … UNIQUE` builds its index, `ON CONFLICT ON CONSTRAINT` inserts a second row for a key that exists, and does not update the first.

Promises: D50, D31, D53, D276. It takes no fault. No order of the two statements gives this: before the change the upsert
gets 42704, and after it the upsert updates. The duplicates stay, and the build then fails with 23505.
Cause: the arbiter is found by its name with no test of `index.ready`, so the upsert looks in an index that lacks the old rows.
`ON CONFLICT (fan)` has that test, and gets 42P10.
Seen: 3 of 3 runs, and 0.4.0 has it too. Control: ON_POSTGRES=1 holds.
"""
# Slow set: depends on a race.
from rig import *

with server() as s:
    migration, shop = Session(s.urls[0]), Session(s.urls[1])
    shop.must("CREATE TABLE wallets (id serial PRIMARY KEY, fan int, balance int)",
              "INSERT INTO wallets (fan, balance) SELECT g, 100 FROM generate_series(1, 150000) g")
    build = meanwhile(migration, "ALTER TABLE wallets ADD CONSTRAINT one_each UNIQUE (fan)")
    upsert = """INSERT INTO wallets (fan, balance) SELECT g * 7500, 5 FROM generate_series(1, 20) g
                ON CONFLICT ON CONSTRAINT one_each DO UPDATE SET balance = wallets.balance + excluded.balance"""
    deadline = time.monotonic() + 60
    while (answer := shop(upsert)) != 20:  # Any refusal is fine until the constraint is there.
        assert time.monotonic() < deadline, answer
    expect_all(("the migration", build.result(), -1),
               ("fans with two wallets", shop("SELECT count(*) - count(DISTINCT fan) FROM wallets"), 0),
               ("wallets that were topped up", shop("SELECT count(*) FROM wallets WHERE balance = 105"), 20))
