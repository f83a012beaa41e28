"""S1: deleting a parent whose referenced UNIQUE column is NULL removes another row's entry from that index, which then gives wrong answers for good.

It hits the row whose primary key is '' or false. Also, any two transactions that remove such a NULL conflict, even at PostgreSQL's READ COMMITTED.
Cause: `enforce` (crates/sql/executor/src/execute/foreign.rs) retires every old key of a parent, those with NULLs too. To retire is to delete the key
with a zero byte appended (`existence_key`). An entry with a NULL has the primary key appended, and '' and false are encoded as one zero byte.
Fix: leave out keys with NULLs, as `parents_without_nulls` does. Nothing can refer to them.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE categories (path text PRIMARY KEY, code int UNIQUE)", "CREATE TABLE items (code int REFERENCES categories (code))",
           "INSERT INTO categories VALUES ('', NULL), ('drafts', NULL)", "DELETE FROM categories WHERE path = 'drafts'")
    expect_all(
        ("the rows without a code", a.rows("SELECT path FROM categories WHERE code IS NULL"), [("",)]),
        ("the rows in the order of their codes", a.rows("SELECT path FROM categories ORDER BY code LIMIT 5"), [("",)]),
    )
