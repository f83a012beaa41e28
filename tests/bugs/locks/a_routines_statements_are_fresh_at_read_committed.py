"""S2: at READ COMMITTED a routine's statements share their caller's snapshot, so one misses a commit that it has just waited for, and a loop that polls a table never ends.

docs/read-committed.md admits both the shared snapshot and the missed sharer. docs/promises.md says that each statement is fresh at this level.
crates/sql/executor/src/execute/routine/query.rs, `run_program`, never moves the snapshot, and only execute/lock.rs sets `has_missed_sharers`.
Fix: give each statement of a volatile routine a new snapshot, or run the caller again whenever a routine has waited.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _scenes import read_committed

with server() as s:
    a, b = read_committed(s)
    a.must("CREATE TABLE events (id int PRIMARY KEY, closed bool); INSERT INTO events VALUES (1, false)", "CREATE TABLE orders (id int)",
           "CREATE FUNCTION close_sale() RETURNS bigint LANGUAGE sql AS 'UPDATE events SET closed = true WHERE id = 1; SELECT count(*) FROM orders'",
           "BEGIN; SELECT FROM events WHERE id = 1 AND NOT closed FOR SHARE; INSERT INTO orders VALUES (1)")
    closing = b.waiting("SELECT close_sale()")
    a.must("COMMIT")
    counted = closing.result(20)

    b.must("SET statement_timeout = '5s'")
    polling = b.waiting("DO 'BEGIN WHILE NOT EXISTS (SELECT FROM orders WHERE id = 2) LOOP PERFORM pg_sleep(0.05); END LOOP; END'")
    a.must("INSERT INTO orders VALUES (2)")
    expect_all(("the orders that were counted after the sale had closed", counted, 1, "0A000"),
               ("a loop that waits for a row", polling.result(20), -1, "0A000"))
