"""S4: three clients that each lock one row and then update all three, and retry after 40P01, commit nothing for as long as they go on.

PostgreSQL has as many deadlocks, and commits once for each. Here the oldest transaction is never the victim, and yet never finishes.
Cause: when it has won one victim's row and waits for the next, it meets another cycle and gives the row back (`Disorder::KeyOrder`,
crates/commit/transaction/src/locks/waiting.rs). `Transaction::lock` (locks.rs) also gives back the row that it then waited for, unless it was the
same one twice running. With two rows to win it alternates between them, and each victim's retry takes its row again.
Fix: stop giving way once a row has been lost twice in the statement, in any order, so that the cycle's youngest is the one to give up.
"""
# Slow set: takes long, depends on a race.
from rig import *

with server() as s:
    Session(s.url).must("CREATE TABLE seats (event int, seat int, price int, PRIMARY KEY (event, seat))",
                        "INSERT INTO seats VALUES (1, 1, 0), (1, 2, 0), (1, 3, 0)")
    began, commits, all_hold_one = time.time(), [], threading.Barrier(3)

    def client(seat):
        a, is_first = Session(s.urls[seat % 2]), True
        while time.time() < began + 30:
            a.must("BEGIN")
            if a(f"SELECT 1 FROM seats WHERE event = 1 AND seat = {seat} FOR UPDATE") == 1:
                if is_first:
                    all_hold_one.wait(10)
                if a(f"UPDATE seats SET price = {seat} WHERE event = 1") == 3:
                    commits.append(time.time() - began)
            a("COMMIT")
            is_first = False

    for done in [meanwhile(client, seat) for seat in (1, 2, 3)]:
        done.result(60)
    moments = [0, *sorted(moment for moment in commits if moment < 30), 30]
    gap = max(later - earlier for earlier, later in zip(moments, moments[1:]))
    if gap > 15:
        raise Bug(f"nobody committed for {gap:.0f} s, of 30")
