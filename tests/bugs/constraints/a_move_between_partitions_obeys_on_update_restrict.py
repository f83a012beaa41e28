"""S5: a key change that moves a parent row to another partition obeys the foreign key's ON DELETE RESTRICT, and not its ON UPDATE RESTRICT. No orphan is left.

Promise: D50.
Cause: to its foreign keys a move is a deletion. `require_movable` in crates/sql/executor/src/write/routing.rs takes RESTRICT and NO ACTION for the same.
Shown 3 of 3. It holds with ON_POSTGRES=1, and with CONTROL=1, in which the row stays in its partition.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a, step, cases = Session(s.url), 5 if os.environ.get("CONTROL") else 50, []
    a.must("CREATE TABLE shows (id int PRIMARY KEY) PARTITION BY RANGE (id)", "CREATE TABLE low PARTITION OF shows FOR VALUES FROM (0) TO (10)",
           "CREATE TABLE rest PARTITION OF shows DEFAULT", "INSERT INTO shows VALUES (1), (2)")
    for id, rule, wanted in (1, "ON DELETE RESTRICT", 1), (2, "ON UPDATE RESTRICT", "23503"):
        a.must(f"CREATE TABLE tickets_{id} (show int REFERENCES shows {rule} INITIALLY DEFERRED)", f"INSERT INTO tickets_{id} VALUES ({id})")
        answer = a(f"UPDATE shows SET id = id + {step} WHERE id = {id}; UPDATE tickets_{id} SET show = show + {step}")
        cases.append((f"renumbering a show and its tickets under {rule}", answer, wanted, "0A000"))
    expect_all(*cases)
