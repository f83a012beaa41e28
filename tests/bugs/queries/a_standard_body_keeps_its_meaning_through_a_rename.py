"""S1: After a column is renamed, a `BEGIN ATOMIC` function that deleted one row deletes all of its table's, with no error.

In `DELETE FROM carts WHERE cart = forget.cart`, the bare name then falls to the parameter. Likewise, such a body reads another table that
takes its table's old name. PostgreSQL binds the body when it is created. docs/routines.md says that it "does not follow a rename".

Promises: D50, D296. It passes if the body follows the rename, or if the rename or the call fails.
Cause: `Editor::set_standard_body` in crates/sql/ddl/src/routine.rs keeps the body as text, and records nothing that it names.
Seen 3 of 3. Control: it holds with ON_POSTGRES=1, and the call before the rename deletes one row.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE carts (cart int PRIMARY KEY)", "INSERT INTO carts VALUES (1), (2), (3), (4)",
           "CREATE FUNCTION forget(cart int) RETURNS void LANGUAGE sql BEGIN ATOMIC DELETE FROM carts WHERE cart = forget.cart; END", "SELECT forget(1)",
           "CREATE TABLE prices AS SELECT 10 AS price", "CREATE FUNCTION price() RETURNS int LANGUAGE sql BEGIN ATOMIC SELECT price FROM prices; END")
    assert a("SELECT count(*) FROM carts") == 3
    a("ALTER TABLE carts RENAME cart TO id")
    a("SELECT forget(2)")
    a("ALTER TABLE prices RENAME TO agreed_prices; CREATE TABLE prices AS SELECT 99 AS price")
    expect_all(("the other carts that are left", a("SELECT count(*) FROM carts c (id) WHERE id > 2"), 2),
               ("whether the function reads the new table", a("SELECT price()") == 99, False))
