"""Large transactions, and the long turns that the log then names."""
import re

from rig import *

ROWS = 800_000
LOCK = "SELECT count(*) FROM (SELECT FROM accounts FOR UPDATE) locked"
STATEMENTS = ["CREATE TABLE accounts (id int PRIMARY KEY, balance int)", f"INSERT INTO accounts SELECT generate_series(1, {ROWS}), 0",
              "BEGIN", "SAVEPOINT s", LOCK, "ROLLBACK TO s", LOCK, "COMMIT",
              "BEGIN", "SAVEPOINT s", "UPDATE accounts SET balance = id", "ROLLBACK TO s", "UPDATE accounts SET balance = balance + 1", "COMMIT",
              "BEGIN", "DELETE FROM accounts", "ROLLBACK", "DELETE FROM accounts"]


def longest_turns(c):
    """The milliseconds of processor time, by role and task. A turn that the log leaves out is less than twice as long."""
    turns = re.findall(r'role=(\w+).*a long turn.*task="(.*)" milliseconds=(\d+)', c.log.read_text())
    return {(role, task): int(length) for role, task, length in sorted(turns, key=lambda it: int(it[2]))}


def turns_of_large_transactions():
    with cluster(gateways=1, gateway_threads=1, gateway_memory=8192, journals=1, checkers=1) as c:
        Session(c.url).must(*STATEMENTS)
        time.sleep(1)
        turns = longest_turns(c)
    print(turns)
    return turns
