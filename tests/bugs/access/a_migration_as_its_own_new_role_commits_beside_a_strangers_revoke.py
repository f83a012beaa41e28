"""S5: A migration that creates a role and takes it on fails at `COMMIT` with 40001, if an unrelated role has lost a right meanwhile.

Promises: D50, and docs/sql/schema.md ("Changes of unrelated objects neither wait for each other nor fail each other").
No fault. 0.4.0 does not have the bug. Cause, by reading: ad25cb40 reviews the rights at the commit, and the newest catalog lacks the new role.
Seen every time. It holds with ON_POSTGRES=1.
"""
from rig import Session, expect, server

with server() as s:
    owner = Session(s.url)
    owner.must("CREATE USER deployer CREATEROLE", "CREATE USER stranger", "CREATE TABLE notes ()", "GRANT ALL ON notes TO stranger", "GRANT ALL ON SCHEMA public TO PUBLIC")
    deployer = Session(s.url, user="deployer")
    deployer.must("BEGIN", "CREATE ROLE tenant", "GRANT tenant TO deployer", "SET ROLE tenant", "CREATE TABLE seats ()")
    owner.must("REVOKE ALL ON notes FROM stranger")
    expect(deployer("COMMIT"), -1)
