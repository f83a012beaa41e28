"""S2: a transaction that has caught 23503 may move to a snapshot in which the missing parent exists.

This describes commit 4f9b8974. A snapshot may move only while all that was read is unchanged, but `verify_with` in
crates/sql/executor/src/execute/foreign.rs does not count its look for a parent as a read. So a shop that finds no account,
and then a wallet that was credited together with the account, has seen half of one transaction.
"""
from rig import *

CHILDREN = ["INSERT INTO orders (account) VALUES (1)", "INSERT INTO orders (email) VALUES ('a')", "UPDATE orders SET account = 1"]
CAUGHT = ["SAVEPOINT s; {}", "DO $$ BEGIN {}; EXCEPTION WHEN foreign_key_violation THEN END $$"]

with server() as c:
    shop, rival = Session(c.urls[0]), Session(c.urls[1])
    rival.must("CREATE TABLE accounts (id int PRIMARY KEY, email text UNIQUE)", "CREATE TABLE wallets (id int PRIMARY KEY, cents int)",
               "CREATE TABLE orders (account int REFERENCES accounts, email text REFERENCES accounts (email))",
               "INSERT INTO wallets VALUES (1, 0)", "INSERT INTO orders DEFAULT VALUES")

    def cents_after(statement, account):
        rival.must("DELETE FROM accounts", "UPDATE wallets SET cents = 0")
        shop.must("BEGIN ISOLATION LEVEL REPEATABLE READ")
        if shop(statement) == "23503":
            shop.must("ROLLBACK TO s")
        rival.must(f"INSERT INTO accounts VALUES {account}; UPDATE wallets SET cents = 100")
        cents = shop("SELECT cents FROM wallets WHERE id = 1 FOR UPDATE")
        shop.must("ROLLBACK")
        return cents

    statements = [form.format(child) for form in CAUGHT for child in CHILDREN]
    # Another parent is no reason to fail. PostgreSQL never moves a snapshot.
    unrelated = "40001" if os.environ.get("ON_POSTGRES") else 100
    expect_all(*[(it, cents_after(it, "(1, 'a')"), "40001") for it in statements],
               *[(f"{it}, beside another account", cents_after(it, "(2, 'b')"), unrelated) for it in statements])
