"""S2: At REPEATABLE READ and at the default level, a sale reads a view from before a migration, and its update lands on that migration's write of the same row. Both commit.

Promises: D20, and isolation.md: a delta survives an update of its row only if all else that was read is unchanged.
The migration turns cents into dollars in a view and in a total, in one transaction.
The sale adds the view's price to the total. The serial orders give 15, and a refusal gives 10. It stores 510: cents on top of dollars.
Cause: `release_views` (b25bf58e) drops the view's guard at the commit. A delta passes a rival's write of its row only because all reads are
validated, and the view's definition no longer is. If the migration changes the rows below the view instead, the sale gets 40001.
Seen in every run. A regression of b25bf58e: the binary before it gives 40001. 0.4.0 has it too. It holds with ON_POSTGRES=1.
Possible fix: keep the guards of views if the commit has a delta, and fail only if a delta's row has changed too.
"""
from rig import Session, expect_all, server

with server() as s:
    shop, migration, cases = Session(s.urls[0]), Session(s.urls[1]), []
    for begin in "BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ":
        shop.must("CREATE TABLE takings (id int PRIMARY KEY, total int)", "INSERT INTO takings VALUES (1, 1000)",
                  "CREATE TABLE cents (price int)", "INSERT INTO cents VALUES (500)", "CREATE VIEW prices AS TABLE cents",
                  begin)
        price = shop("SELECT price FROM prices")
        shop.must(f"UPDATE takings SET total = total + {price} WHERE id = 1")
        change = migration.waiting("""BEGIN; CREATE OR REPLACE VIEW prices AS SELECT price / 100 AS price FROM cents;
                                      UPDATE takings SET total = total / 100; COMMIT""", 1)
        sale = shop("COMMIT")
        assert change.result(20) == -1, migration.complaint
        cases.append((f"the sale and the total after {begin}", (sale, shop("SELECT total FROM takings")), (-1, 15), ("40001", 10)))
        shop.must("DROP TABLE takings, cents CASCADE")
    expect_all(*cases)
