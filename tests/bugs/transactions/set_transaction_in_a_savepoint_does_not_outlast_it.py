"""S2: SET TRANSACTION ISOLATION LEVEL is accepted inside a savepoint and outlasts ROLLBACK TO, so two SERIALIZABLE transactions commit a write skew.

SET TRANSACTION READ WRITE is accepted there too, so a READ ONLY transaction commits a write. PostgreSQL refuses both with 25001.
Promise: D50, D90 and D23.
Cause: `Context::set` (crates/sql/context/src/context.rs) asks only whether there is a snapshot, and not whether there is a savepoint.
The level is kept in `Context::isolation`, which is no part of the `Revocable` state that a savepoint restores.
Seen in 3 of 3 runs. It holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    look, *doctors = (Session(s.url) for _ in range(3))
    look.must("CREATE TABLE duty (id int PRIMARY KEY, on_call bool)", "INSERT INTO duty VALUES (0, true), (1, true)")
    for doctor in doctors:
        doctor.must("BEGIN ISOLATION LEVEL SERIALIZABLE", "SAVEPOINT s")
        doctor("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
        doctor.must("ROLLBACK TO s", "SELECT count(*) FROM duty WHERE on_call")
    level = doctors[0]("SHOW transaction_isolation")
    for number, doctor in enumerate(doctors):
        doctor(f"UPDATE duty SET on_call = false WHERE id = {number}")
        doctor("COMMIT")
    look.must("BEGIN READ ONLY", "SAVEPOINT s")
    for text in "SET TRANSACTION READ WRITE", "INSERT INTO duty VALUES (2, false)", "COMMIT":
        look(text)
    expect_all(("the level after ROLLBACK TO", level, "serializable"),
               ("doctors left on call", look("SELECT count(*) FROM duty WHERE on_call"), 1, 2),
               ("rows that a READ ONLY transaction wrote", look("SELECT count(*) FROM duty WHERE id = 2"), 0))
