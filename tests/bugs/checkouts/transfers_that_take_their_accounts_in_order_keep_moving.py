"""S4: transfers that update their two accounts in the order of their ids nearly stop, if the debit has RETURNING and the credit has not.

Seen on e0bd83f0, with no fault, at the default level. The credit is a delta, which queues for its row only at commit, after the debit has locked the other.
Two opposite transfers then wait for each other for about 0.8 s, until one gets 40001, and the next in the queue makes the same cycle.
isolation.md admits the 40001, but not the standstill. With RETURNING on both updates, or on neither, there is none.
The verdict compares two rates on one server, so a busy machine does not decide it.
"""
# Slow set: takes long, depends on a race.
from rig import *

ACCOUNTS, CLIENTS, SECONDS = 10, 16, 8


def teller(session, credit_returns, end):
    done = 0
    while time.monotonic() < end:
        payer, payee = random.sample(range(ACCOUNTS), 2)
        updates = {payer: f"UPDATE accounts SET balance = balance - 1 WHERE id = {payer} RETURNING balance",
                   payee: f"UPDATE accounts SET balance = balance + 1 WHERE id = {payee} {credit_returns}"}
        steps = ["BEGIN", *(updates[account] for account in sorted(updates)), "COMMIT"]
        while time.monotonic() < end and any(isinstance(session(step), str) for step in steps):
            session("ROLLBACK")
        done += time.monotonic() < end
    return done


def transfers(credit_returns):
    end = time.monotonic() + SECONDS
    return sum(job.result() for job in [meanwhile(teller, session, credit_returns, end) for session in sessions])


with server() as s:
    sessions = [Session(s.urls[number % 2], options="-c statement_timeout=10s") for number in range(CLIENTS)]
    sessions[0].must("CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0))",
                     f"INSERT INTO accounts SELECT generate_series(0, {ACCOUNTS - 1}), 1000000")
    both, debit_only = transfers("RETURNING balance"), transfers("")
    assert sessions[0]("SELECT avg(balance) FROM accounts") == 1000000, "lost money is another bug"
    print(f"in {SECONDS} s: {both} transfers with RETURNING on both updates, {debit_only} with it on the debit only")
    if debit_only * 4 < both:
        raise Bug(f"{debit_only} transfers in {SECONDS} s, against {both} when the credit has RETURNING too")
