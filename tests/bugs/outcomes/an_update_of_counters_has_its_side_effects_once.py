"""S2: an UPDATE that is first tried as deltas sends its notifications twice, with no concurrency at all.

Cause: when a later row fails a counter's guard, `as_statement` (crates/sql/session/src/session/run.rs) and `Activation::run_program` run the plain
plan on `Failure::CounterMatters` without undoing the first run. Its notifications stay in the write set, and its settings and notices stay too.
Fix: undo the statement, as for a rerun.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a, heard = Session(s.url), []
    a.connection.add_notify_handler(lambda notification: heard.append(notification.payload))
    a.must("CREATE TABLE stock (id int PRIMARY KEY, n int)", "INSERT INTO stock VALUES (1, 5), (2, 0)", "LISTEN sold")
    sold = a.rows("UPDATE stock SET n = n - 1 WHERE n >= 1 RETURNING pg_notify('sold', id || ' as ' || gen_random_uuid())")
    time.sleep(0.5)
    a.must("SELECT 1")
    expect(len(heard), len(sold), what=f"notifications for one row sold, {heard}")
