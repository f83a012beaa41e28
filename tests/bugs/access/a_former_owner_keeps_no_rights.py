"""S3: whoever has granted rights on her own object to herself keeps them all after the object is taken from her.

In PostgreSQL a change of owner moves the old owner's entry to the new one. `change_owner` (crates/sql/executor/src/ddl/access.rs) moves only `owns`, and
leaves the grant. Scripts often have such a `GRANT ALL … TO owner`, so no malice is needed.

Fix: drop the old owner's grant in `give`, or never store a grant to the owner.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _roles import *

with server() as s:
    admin = Session(s.url)
    admin.must("CREATE USER contractor", "CREATE USER shop", "CREATE SCHEMA books AUTHORIZATION contractor", "GRANT USAGE ON SCHEMA books TO PUBLIC")
    contractor = log_in(s.url, "contractor")
    contractor.must("CREATE TABLE books.wallets (cents int)", "GRANT ALL ON books.wallets TO contractor", "GRANT ALL ON SCHEMA books TO contractor")
    admin.must("ALTER SCHEMA books OWNER TO shop", "ALTER TABLE books.wallets OWNER TO shop", "INSERT INTO books.wallets VALUES (100)")
    expect_all(
        ("the former owner reads", contractor("SELECT cents FROM books.wallets"), "42501"),
        ("the former owner writes", contractor("UPDATE books.wallets SET cents = 0"), "42501"),
        ("the former owner creates", contractor("CREATE TABLE books.other ()"), "42501"),
    )
