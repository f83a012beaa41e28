"""S5: a plain query never waits for a lock, so `pg_sequences` must show at once what has been committed.

On 81e88ee3 it waited for an open ALTER SEQUENCE without limit. So does PostgreSQL, where this does not hold.
"""
from rig import *

with cluster() as s:
    a, b = Session(s.url), Session(s.urls[-1])
    a.must("CREATE SEQUENCE tickets", "SELECT nextval('tickets')", "SET lock_timeout = 300")
    b.must("BEGIN", "ALTER SEQUENCE tickets RESTART 50", "SELECT nextval('tickets')")
    value = "SELECT last_value FROM pg_sequences WHERE sequencename = 'tickets'"
    cases = [("beside an open change", a(value), 1), ("its own change", b(value), 50),
             ("the commit", b("COMMIT"), -1), ("after a commit", a(value), 50)]
    b.must("BEGIN", "ALTER SEQUENCE tickets RESTART 90", "SELECT nextval('tickets')")
    cases += [("beside another", a(value), 50), ("the rollback", b("ROLLBACK"), -1), ("after a rollback", a(value), 50)]
    expect_all(*cases)
