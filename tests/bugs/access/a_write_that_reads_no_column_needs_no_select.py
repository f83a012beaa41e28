"""S5: `UPDATE … FROM`, `DELETE … USING`, `MERGE` and `RETURNING` demand `SELECT` on their table, even if they read none of its columns. Grant it.

Seen on 255b9289. `require_select_if` in crates/sql/planner/src/bind/write.rs goes by the clauses, and not by the columns that they name.
"""
from rig import *
from _roles import *

with server() as s:
    Session(s.url).must("CREATE USER clerk", "CREATE TABLE seats (n int)", "GRANT INSERT, UPDATE, DELETE ON seats TO clerk")
    clerk = log_in(s.url, "clerk")
    expect_all(*((text, clerk(text), wanted) for text, wanted in [
        ("INSERT INTO seats VALUES (1) RETURNING 7", 7),
        ("UPDATE seats SET n = v.n FROM (VALUES (2)) v (n)", 1),
        ("DELETE FROM seats USING (VALUES (2)) v (n)", 1),
        ("MERGE INTO seats USING (VALUES (3)) v (n) ON false WHEN NOT MATCHED THEN INSERT VALUES (v.n)", 1),
        ("DELETE FROM seats RETURNING n", "42501"),
    ]))
