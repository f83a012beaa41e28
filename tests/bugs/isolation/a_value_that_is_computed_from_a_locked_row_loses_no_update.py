"""S1: A function in `FROM` or a `LATERAL` subquery computes from a locked row as it was before a wait, so an update by that value loses the rival's.

A guard: no release has had this. Promises: D39 ("an update loses nothing"), and promises.md: "Nothing is lost between a statement's read and its own write, or under a lock."
It FAILS with ON_POSTGRES=1, in all but the first case: PostgreSQL 15 keeps the value from before the wait, and 90 is stored for 1,090.
"""
from _scenes import blocked, read_committed
from rig import expect_all, server

RESTS = ("LATERAL (SELECT a.balance - fee FROM fees WHERE account = a.id)", "unnest(ARRAY[a.balance - 10])", "less_fee(a.balance)",
         "LATERAL (SELECT a.balance - sum(fee) FROM fees WHERE account = a.id)", "LATERAL (SELECT a.balance - fee FROM fees WHERE account = a.id LIMIT 1)")


def after_a_wait(rest):
    a.must("UPDATE accounts SET balance = 100", "BEGIN", "UPDATE accounts SET balance = balance + 1000")
    b.must("BEGIN")
    answer = blocked(b, f"SELECT d.rest FROM accounts a, {rest} d (rest) FOR UPDATE OF a", watcher)
    a.must("COMMIT")
    [(balance,)] = answer.result(20)
    b.must(f"UPDATE accounts SET balance = {balance}", "COMMIT")
    return rest, a("SELECT balance FROM accounts"), 1090


with server() as s:
    a, b, watcher = read_committed(s, 3)
    a.must("CREATE TABLE accounts (id int PRIMARY KEY, balance int)", "INSERT INTO accounts VALUES (1, 100)",
           "CREATE TABLE fees (account int, fee int)", "INSERT INTO fees VALUES (1, 10)",
           "CREATE FUNCTION less_fee(amount int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN amount - 10; END'")
    expect_all(*map(after_a_wait, RESTS))
