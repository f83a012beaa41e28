"""S5: a listener hears concurrent transactions in another order than logical replication sends them, though each promises commit order.

Here each transaction also adds to one counter, and the stream shows the values that they left, so the stream's order is the true one.

Promises: D33, D75.
Cause: `Notification::key` in crates/commit/transaction/src/stream/notifications.rs orders the transactions of one epoch by their
encoded ids, and not as their changes are applied. Seen 3 of 3. It holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
import re

from _stream import changes
from rig import *

CLIENTS, SALES = 8, 100


def sell(url, client):
    session = Session(url)
    for order in range(client * SALES, (client + 1) * SALES):
        session.must(f"INSERT INTO orders VALUES ({order}); UPDATE sold SET n = n + 1 WHERE id = 1; NOTIFY orders, '{order}'")


with server() as it:
    listener = Session(it.url)
    listener.must("CREATE TABLE orders (id int PRIMARY KEY)", "CREATE TABLE sold (id int PRIMARY KEY, n int)", "INSERT INTO sold VALUES (1, 0)",
                  "SELECT pg_create_logical_replication_slot('feed', 'test_decoding')", "LISTEN orders")
    for seller in [meanwhile(sell, it.urls[client % 2], client) for client in range(CLIENTS)]:
        seller.result()
    heard = [each.payload for each in listener.connection.notifies(timeout=30, stop_after=CLIENTS * SALES)]
    sent = re.findall(r"orders: INSERT: id\[integer\]:(\d+)", " ".join(changes(it.url, "feed")))
    assert sorted(heard) == sorted(sent)
    expect(sum(one != other for one, other in zip(heard, sent)), 0, what=f"how many of {len(sent)} commits are heard in another place")
