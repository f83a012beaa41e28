"""S1: A session whose `default_transaction_read_only` is on commits INSERT, UPDATE and DELETE, once its gateway has a plan for the statement.

It takes a simple query outside a block, as the session's first transaction or right after the SET. So `psql -c 'DELETE …'` is refused once, and works
the second time. The session then goes on writing. An import's target is read-only only by this setting.
Promise D369, and PostgreSQL's meaning of the setting (D50). No fault. 0.4.0 has the bug too.
Cause: `run_text` (crates/sql/session/src/session.rs) takes its mark before `begin_characteristics` sets `read_only`. The tentative run fails with 25006,
`start_afresh_after` keeps the transaction open, and `go_back_to` brings back the mode from before it. The second run then has that mode.
Seen 3 of 3 on 4663694d. It holds with ON_POSTGRES=1.
"""
from rig import Session, expect_all, server

WRITES = "INSERT INTO wallets VALUES (10{}, 0)", "UPDATE wallets SET balance = balance - 1 WHERE id = {}", "DELETE FROM wallets WHERE id = {}"

with server(gateways=1) as c:
    admin = Session(c.url)
    admin.must("CREATE TABLE wallets (id int PRIMARY KEY, balance int)", "INSERT INTO wallets SELECT generate_series(1, 99), 100",
               "CREATE USER analyst", "GRANT ALL ON wallets TO analyst", "ALTER ROLE analyst SET default_transaction_read_only = on")

    def by_its_role():
        return Session(c.url, user="analyst")

    def by_itself():
        session = Session(c.url)
        session.must("SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY")
        return session

    cases = [(f"{write.split()[0]}, read-only {connect.__name__}", {connect()(write.format(first + step)) for step in range(40)}, {"25006"})
             for connect, first in ((by_its_role, 1), (by_itself, 51)) for write in WRITES]
    expect_all(("the wallets", admin.rows("SELECT count(*), sum(balance) FROM wallets"), [(99, 9900)]), *cases)
