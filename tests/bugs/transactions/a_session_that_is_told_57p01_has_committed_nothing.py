"""S1: a request that meets `pg_terminate_backend` is answered with 57P01 although it has committed, so the client's retry applies it twice.

It takes a request that has anything to wait for after its commit: numbers that a deferred trigger has drawn and not used, an advisory
lock that it has unlocked, or locks that a ROLLBACK TO has given back. No fault is needed.
Promise: D4 (57P01 means that nothing was done), and D398.
Cause: `commit_and_end` (crates/sql/session/src/session/control.rs) holds a termination back only until it returns. `run` (run.rs) then
awaits `settle_numbers` and `end_advisory_statement`, and `conclude_at_pace` (pacing.rs) awaits `await_releases`. At any of these, `serve`
(crates/sql/gateway/src/conversation.rs) drops the session and sends FATAL 57P01 before any ReadyForQuery.
Seen in 3 of 3 runs. It holds with ON_POSTGRES=1, and for the plain INSERT among the cases.
"""
# Expected to fail until its bug is fixed.
# Slow set: depends on a race.
import itertools

from rig import *

REQUESTS = {
    "a plain INSERT": "INSERT INTO orders VALUES ({})",
    "an INSERT whose deferred trigger fills a table with a serial id": "INSERT INTO orders VALUES ({}, true)",
    "a function that takes an advisory lock and unlocks it": "SELECT place({})",
    "a transaction with a ROLLBACK TO": "BEGIN; SELECT FROM seats FOR UPDATE; INSERT INTO orders VALUES ({}); SAVEPOINT s; ROLLBACK TO s; COMMIT",
}
numbers = itertools.count()


def told_to_retry(s, request):
    """The orders that were answered with 57P01."""
    operator, orders = Session(s.url), []
    for _ in range(100):
        client = Session(s.url)
        end = threading.Timer(random.uniform(0.01, 0.04), operator, [f"SELECT pg_terminate_backend({client.connection.info.backend_pid})"])
        end.start()
        while not client.connection.closed:
            order = next(numbers)
            if client(request.format(order)) == "57P01":
                orders.append(order)
        end.join()
    return orders


with server() as s:
    look = Session(s.url)
    look.must("CREATE TABLE orders (id int PRIMARY KEY, has_tickets bool)", "CREATE TABLE tickets (id serial PRIMARY KEY, of_order int)",
              "CREATE TABLE seats (id int PRIMARY KEY)", "INSERT INTO seats VALUES (1)",
              """CREATE FUNCTION issue() RETURNS trigger LANGUAGE plpgsql AS $$
                 BEGIN INSERT INTO tickets (of_order) SELECT NEW.id FROM generate_series(1, 4); RETURN NULL; END $$""",
              "CREATE CONSTRAINT TRIGGER issue AFTER INSERT ON orders INITIALLY DEFERRED FOR EACH ROW WHEN (NEW.has_tickets) EXECUTE FUNCTION issue()",
              """CREATE FUNCTION place(id int) RETURNS void LANGUAGE plpgsql AS $$
                 BEGIN PERFORM pg_advisory_lock(id); INSERT INTO orders VALUES (id); PERFORM pg_advisory_unlock(id); END $$""")
    runs = {name: meanwhile(told_to_retry, s, request) for name, request in REQUESTS.items()}
    assert all(run.result() for run in runs.values()), "some request never got 57P01"
    expect_all(*[(f"{name}: orders that are there, of {len(run.result())} that got 57P01",
                  look("SELECT count(*) FROM orders WHERE id = ANY (%s)", (run.result(),)), 0) for name, run in runs.items()])
