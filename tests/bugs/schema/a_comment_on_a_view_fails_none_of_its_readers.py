"""S5: A transaction that has only read a view gets 40001 if somebody comments on that view or its column meanwhile.

Promise: D50. Nothing wrong is stored, and a retry works.
Cause, by reading: a comment counts as a new definition, and since d498e79c a view's definition counts as a read.
Seen: in every run. It is a regression: 0.4.0 holds, though there a comment on a table does the same. Control: it holds with ON_POSTGRES=1.
"""
from rig import Session, expect_all, server

SALE = "UPDATE stock SET sold = sold + 1 WHERE id = 1 RETURNING sold > 0"

with server() as s:
    shop, other, cases = Session(s.urls[0]), Session(s.urls[1]), []
    shop.must("CREATE TABLE prices (price int)", "CREATE VIEW offers AS TABLE prices",
              "CREATE TABLE stock (id int PRIMARY KEY, sold int)", "INSERT INTO stock VALUES (1, 0)")
    for level in ["READ COMMITTED", "SERIALIZABLE"]:
        for subject in ["VIEW offers", "COLUMN offers.price"]:
            shop.must(f"BEGIN ISOLATION LEVEL {level}", "TABLE offers")
            other.must(f"COMMENT ON {subject} IS '{level}'")
            if level == "READ COMMITTED":
                other.must(SALE)
            cases.append((f"{subject} at {level}", [shop(SALE), shop("COMMIT")], [True, -1]))
    expect_all(*cases)
