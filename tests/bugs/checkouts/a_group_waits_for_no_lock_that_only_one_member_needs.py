"""S4: Transactions that shared a commit on a hot row all waited for a lock that only the last of them needed, and none heeded its statement_timeout.

The last one added to a wallet that an idle transaction had locked. A delta meets a lock only at the commit, which was the whole group's by then.
In PostgreSQL the others commit at once. The group's commit should fail where it would queue, so that each member runs again alone.
"""
# Slow set: judges a time, depends on a race.
from rig import *

TAKE = "UPDATE stock SET sold = sold + 1 WHERE id = 1 RETURNING sold"


def take_ten(session: Session) -> None:
    session.must(*[TAKE] * 10)


with server(journals=1, checkers=1, gateway_threads=1) as c:
    holder, idle, buyers = Session(c.urls[1]), Session(c.urls[1]), [Session(c.urls[0]) for _ in range(8)]
    holder.must("CREATE TABLE stock (id int PRIMARY KEY, sold int)", "INSERT INTO stock VALUES (1, 0)",
                "CREATE TABLE wallets (id int PRIMARY KEY, funds int)", "INSERT INTO wallets VALUES (1, 100)")
    for _ in range(3):
        idle.must("BEGIN", "SELECT FROM wallets WHERE id = 1 FOR UPDATE")
        for job in [meanwhile(take_ten, buyer) for buyer in buyers]:
            job.result()
        holder.must("BEGIN", TAKE)
        for buyer in buyers[:2]:
            buyer.must("SET statement_timeout = '1s'")
        others = [buyer.waiting(TAKE, 0.05) for buyer in buyers[:2]]
        last = buyers[2].waiting(f"{TAKE}; UPDATE wallets SET funds = funds - 1 WHERE id = 1", 0.05)
        holder.must("COMMIT")
        time.sleep(2)
        ended = [it.done() for it in others]
        idle.must("ROLLBACK")
        expect(last.result(10), 1, what="the wallet's update")
        # One that runs again may queue behind the last, and then ends at its time limit.
        expect(ended, [True, True], what="whether those who need no wallet have ended")
        for buyer in buyers[:2]:
            buyer.must("RESET statement_timeout")
