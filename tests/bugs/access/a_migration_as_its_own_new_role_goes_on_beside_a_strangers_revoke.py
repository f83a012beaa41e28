"""S5: A migration that has taken on its own new role gets 42501 for its next statement, once a stranger's unrelated `REVOKE` commits.

Promise: D50. 0.4.0 has it too. Cause, by reading: 10fe3477 excuses the transaction's own role only at COMMIT, and not in
`require_standing` (crates/sql/context/src/context/rights.rs). Seen every time. Control: it holds with ON_POSTGRES=1.
"""
from rig import Session, expect, server

with server() as s:
    a, b = Session(s.url), Session(s.urls[1])
    b.must("CREATE ROLE stranger", "CREATE TABLE u (i int)", "GRANT SELECT ON u TO stranger", "CREATE SCHEMA app")
    a.must("BEGIN", "CREATE ROLE app", "GRANT ALL ON SCHEMA app TO app", "SET ROLE app", "CREATE TABLE app.one (i int)")
    b.must("REVOKE SELECT ON u FROM stranger")
    expect(a("CREATE TABLE app.two (i int); COMMIT"), -1)
