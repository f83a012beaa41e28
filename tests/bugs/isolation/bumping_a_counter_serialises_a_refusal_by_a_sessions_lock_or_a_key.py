"""S2: Two transactions that each bump one counter still both commit, although one was refused a session's advisory lock, or a unique value, that the other held only after its bump.

In PostgreSQL the second waits at the counter, and is never refused. Here it records "busy", and both commit. A wait that statement_timeout ends does the same.

Promise: D25, docs/isolation.md ("if a lock was refused after it, the counter itself counts as read ... only the first to commit succeeds"), and the changelog's
"no longer both commit if one was refused a booking, a row or a lock on account of the other".
Cause (read): only `lock_in_key_order` calls `note_lock_is_refused`. `await_freedom` in services/advisory.rs makes its own LockNotAvailable, and a cancelled wait makes none.
For the unique value the holder has only a hint, so `turns_not_taken` gives nothing when the refused one commits first.
Seen: in every run. 3c6d0995 has it too.
Control: ON_POSTGRES=1 holds. So does CONTROL=1, where `RETURNING version` makes the bump an ordinary update.
"""
from rig import *

BUMP = "UPDATE customers SET version = version + 1 WHERE id = 1" + " RETURNING version" * bool(os.environ.get("CONTROL"))
LOCK = "SELECT id FROM carts WHERE id = 1 FOR UPDATE"
CASES = [
    ("a session's advisory lock", "SELECT pg_advisory_lock(7)", "SELECT pg_try_advisory_xact_lock(7)"),
    ("a unique value, under lock_timeout", "INSERT INTO carts VALUES (2, 'a')", "SET LOCAL lock_timeout = 100; INSERT INTO carts VALUES (3, 'a') ON CONFLICT DO NOTHING"),
    ("a row, under statement_timeout", LOCK, "SET LOCAL statement_timeout = 300; " + LOCK),
]


def attempt(session, wanted):
    session.must("BEGIN", BUMP, "SAVEPOINT s")
    answer = session(wanted)
    session("ROLLBACK TO s")
    is_refused = answer is False or answer in ("55P03", "57014")
    if is_refused:
        session("INSERT INTO busy VALUES (1)")
    return is_refused, session("COMMIT")


with server(journals=1) as s:
    first, second, cases = Session(s.urls[0]), Session(s.urls[1]), []
    for place, (what, held, wanted) in enumerate(CASES):
        first.must(f"CREATE SCHEMA s{place}", f"SET search_path = s{place}", "CREATE TABLE customers (id int PRIMARY KEY, version int NOT NULL)", "INSERT INTO customers VALUES (1, 0)",
                   "CREATE TABLE carts (id int PRIMARY KEY, code text UNIQUE)", "INSERT INTO carts VALUES (1)", "CREATE TABLE busy (id int PRIMARY KEY)")
        second.must(f"SET search_path = s{place}")
        first.must("BEGIN", BUMP, held)
        overlapping = meanwhile(attempt, second, wanted)
        time.sleep(1.5)
        first("SELECT pg_advisory_unlock_all()")
        committed = first("COMMIT")
        is_refused, also = overlapping.result(30)
        cases.append((f"refused {what}, and both committed", is_refused and "40001" not in (committed, also), False))
    expect_all(*cases)
