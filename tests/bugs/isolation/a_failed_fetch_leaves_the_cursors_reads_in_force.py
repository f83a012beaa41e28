"""S1: at the default level, a transaction overwrites a rival's update of a row that it has read, if a FETCH from its FOR UPDATE cursor fails inside a savepoint.

The cursor shows a balance of 100. A rival takes 30. The next FETCH gets 40001, as on PostgreSQL, and the client goes back to its savepoint, as
drivers with a rollback for each statement do. But its snapshot has moved past the rival, so it sets the balance to 100 - 10 and commits.
Promise: B4, and D20.
Cause: `Locking::make_again` (crates/sql/session/src/session/locking.rs) retracts the cursor's reads so that the snapshot can move, and only
afterwards compares the rows that were fetched. Its failure neither takes the snapshot back nor dooms the transaction.
Seen in 3 of 3 runs. It holds with ON_POSTGRES=1, and with CONTROL=1, which leaves the second FETCH out.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a, b = Session(s.urls[0]), Session(s.urls[1])
    a.must(
        "CREATE TABLE wallets (id int PRIMARY KEY, balance int)",
        "CREATE TABLE orders (id int PRIMARY KEY, wallet int, status text)",
        "INSERT INTO wallets VALUES (1, 100)",
        "INSERT INTO orders VALUES (1, 1, 'due'), (2, 1, 'due')",
        "BEGIN ISOLATION LEVEL REPEATABLE READ",
        "DECLARE due CURSOR FOR SELECT w.balance, o.id FROM orders o JOIN wallets w ON w.id = o.wallet ORDER BY o.id FOR UPDATE OF o",
    )
    balance = a("FETCH due")
    assert balance == 100, balance
    b.must("BEGIN", "UPDATE orders SET status = 'paid' WHERE id = 2", "UPDATE wallets SET balance = balance - 30 WHERE id = 1", "COMMIT")
    a.must("SAVEPOINT statement")
    if not os.environ.get("CONTROL"):
        a("FETCH due")
    a("ROLLBACK TO statement")
    answers = [a(f"UPDATE wallets SET balance = {balance - 10} WHERE id = 1"), a("COMMIT")]
    expect(b("SELECT balance FROM wallets"), 60 if answers == [1, -1] else 70, what=f"100 less 30, and less 10 if that committed ({answers})")
