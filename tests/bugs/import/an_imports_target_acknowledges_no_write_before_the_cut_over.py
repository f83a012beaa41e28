"""S1: An import's read-only target acknowledges an application's writes if it retries on a new connection, and the import then overwrites them unnoticed.

A wallet is credited in the target. The source changes the same row, and the cut-over finds both sides the same. The credit is gone.
Promise D369: the target is read-only until the cut-over. No fault, and no session changes a setting. 0.4.0 has the bug too.
Cause: that of transactions/a_read_only_session_commits_no_write.py.
Seen 3 of 3 on 4663694d. It holds with CONTROL=1, which sends the write in the extended protocol.
"""
import os

from _import import Import
from rig import Session, cluster, expect, postgres

CREDIT = "UPDATE wallets SET balance = balance + 10 WHERE id = %s"

with postgres() as p, cluster(gateways=1) as c:
    source = Session(p.url)
    source.must("CREATE TABLE wallets (id int PRIMARY KEY, balance int)", "INSERT INTO wallets VALUES (1, 100)")
    with Import(p.url, c.url) as moving:
        assert moving.is_running(), moving.said()
        request = (CREDIT, [1]) if os.environ.get("CONTROL") else (CREDIT % 1,)
        credits = [Session(c.url)(*request) for _ in range(40)].count(1)
        source.must("UPDATE wallets SET balance = balance - 1")
        assert moving.cut_over(), moving.said()
        expect(Session(c.url)("SELECT balance FROM wallets"), 99 + 10 * credits, what=f"the balance after {credits} acknowledged credits")
