"""S2: `ALTER DOMAIN … VALIDATE CONSTRAINT` and an open transaction that copies an old value both commit. The check is then valid, and a stored row breaks it.

A dump then restores that table empty, with an error.
Promises: D50, D51. No fault. The copy's table must be newer than the check. 0.4.0 does not have the bug, since it refuses NOT VALID.
Cause, by reading: since 668bc24e a write spares old values by the domain's flag. The newer table's own copy of the check is marked as
validated before and after (`alter_domain` in ddl/src/user_type.rs), so the table does not change, and its writers are not stopped.
Seen every time. It holds with ON_POSTGRES=1, and with CONTROL=1, where the table is older than the check.
"""
import os

from rig import Session, expect, server

with server() as s:
    archiver, migrator = Session(s.urls[0]), Session(s.urls[1])
    migrator.must("CREATE DOMAIN small AS int", "CREATE TABLE orders (n small)", "INSERT INTO orders VALUES (500)")
    steps = ["ALTER DOMAIN small ADD CONSTRAINT low CHECK (VALUE < 100) NOT VALID", "CREATE TABLE archive (n small)"]
    migrator.must(*(steps[::-1] if os.environ.get("CONTROL") else steps))
    archiver.must("BEGIN", "INSERT INTO archive TABLE orders")
    migrator.must("DELETE FROM orders")
    validating = migrator.waiting("ALTER DOMAIN small VALIDATE CONSTRAINT low", 1)
    print(archiver("COMMIT"), validating.result(30))
    if migrator("SELECT convalidated FROM pg_constraint WHERE conname = 'low'"):
        expect(migrator.rows("TABLE archive"), [], what="the rows that break a valid check")
