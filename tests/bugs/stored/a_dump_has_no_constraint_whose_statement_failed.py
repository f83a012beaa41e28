"""S2: A `pg_dump` beside a lone `ADD CONSTRAINT` has that constraint as NOT VALID, even if the statement then fails. The restored database refuses rows that the source takes.

Promises: D97, D51, D31. It takes no fault. The same goes for a foreign key, and for the check `…_not_null` of `SET NOT NULL`.
Cause: `pg_constraint` lists a tentative check or key like one that was added NOT VALID. An unfinished index is left out of the dump,
`LIKE` leaves out both, and `TEMPLATE` refuses them.
Seen: 3 of 3 runs, and 0.4.0 has it too. Control: ON_POSTGRES=1 holds.
"""
# Slow set: takes long, depends on a race.
from rig import *

with server() as s:
    migration, shop = Session(s.urls[0]), Session(s.urls[1])
    shop.must("CREATE TABLE orders (id int PRIMARY KEY, amount int)", "INSERT INTO orders SELECT g, g FROM generate_series(1, 100000) g")
    for refund in (100000, 99999, 99998, 99997, 99996):  # The scan may meet a row too soon for the dump.
        shop.must("UPDATE orders SET amount = id WHERE amount < 0", f"UPDATE orders SET amount = -1 WHERE id = {refund}")
        # The hash stands for a large table.
        add = migration.waiting("ALTER TABLE orders ADD CONSTRAINT positive CHECK (amount > 0 AND md5(repeat(id::text, 4000)) <> '')", 0.1)
        dump = subprocess.check_output([POSTGRES / "pg_dump", "--schema-only", s.urls[1]], text=True)
        assert add.result() == "23514", migration.complaint
        assert shop("SELECT count(*) FROM pg_constraint WHERE conname = 'positive'") == 0
        expect([line.strip() for line in dump.splitlines() if "positive" in line], [], what="the dump's lines about the constraint that failed")
