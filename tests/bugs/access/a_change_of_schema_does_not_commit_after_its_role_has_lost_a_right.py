"""S5: A change of schema commits although its role has lost the right to it, if that happens between the statement and `COMMIT`.

So a superuser who has been demoted still commits a new superuser. PostgreSQL lets that pass too, but the manual promises more.
If only a statement after the loss is meant, that does get 40001, and it is the manual's sentence that is wrong.
Promise: D317 (docs/sql/roles.md: "A change of schema fails with 40001 if its role has lost any right during its transaction").
Cause: only `Editor::authorize` (crates/sql/ddl/src/access.rs) asks `are_reduced_for`, at the statement. Earlier statements stand: see journal/the-revoke-waits.md.
Seen every time. 0.4.0 has it too. With CONTROL=1 the right goes before the statement, in the same transaction.
"""
from rig import *

# What gives the right, the change, and what takes the right.
CASES = [("ALTER ROLE leaver SUPERUSER", "CREATE USER heir SUPERUSER", "ALTER ROLE leaver NOSUPERUSER"),
         ("GRANT owners TO leaver", "GRANT ALL ON wallets TO leaver", "REVOKE owners FROM leaver"),
         ("GRANT owners TO leaver", "DROP TABLE wallets", "REVOKE owners FROM leaver")]

with cluster() as c:
    admin, cases = Session(c.url), []
    admin.must("CREATE USER leaver; CREATE ROLE owners; CREATE TABLE wallets (id int); ALTER TABLE wallets OWNER TO owners")
    leaver = Session(c.urls[1], user="leaver")
    for give, change, take in CASES:
        admin.must(give)
        leaver.must("BEGIN", "SELECT 1")
        if os.environ.get("CONTROL"):
            admin.must(take)
        told = leaver(change)
        admin.must(take)
        ended = leaver("COMMIT")
        cases.append((change, ended if told == -1 else told, "40001", "42501"))
    expect_all(*cases)
