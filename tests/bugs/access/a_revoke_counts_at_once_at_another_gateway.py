"""S3: an open transaction at another gateway goes on using a right for a moment after its REVOKE, or the DROP of its role, has been acknowledged.

Seen on 5d2275d and 042ea50, by tests/promises with no fault. docs/sql.md says that a REVOKE stops the next statement of an open transaction.
Cause: `Context::has_stale_rights` (crates/sql/executor/src/context/rights.rs) takes "now" from `newest_schema_version`, which is as far as this
gateway has heard. That may be before a commit that another gateway has acknowledged, by as long as this one is behind or cut off.
Fix: a later statement of a role that can lose rights asks the sequencer for the present, as a first statement does, at the cost of a round trip.

The guest's gateway is paused while the right is taken, so the statement and the news reach it together.
"""
# Slow set: depends on a race.
from rig import *
from _roles import *

with cluster() as c:
    admin = Session(c.urls[0])
    admin.must("CREATE TABLE secrets (id int PRIMARY KEY)", "INSERT INTO secrets VALUES (1)", "CREATE USER guest")
    guest, gateway = log_in(c.urls[1], "guest"), next(one["pid"] for one in c.processes("gateway") if one["url"] == c.urls[1])
    answers = []
    for attempt in range(200):
        is_paused = attempt % 10 == 0
        admin.must("GRANT SELECT ON secrets TO guest")
        guest.must("BEGIN", "SELECT id FROM secrets WHERE id = 1")
        if is_paused:
            send(signal.SIGSTOP, gateway)
            threading.Timer(0.15, send, (signal.SIGCONT, gateway)).start()
        admin.must("REVOKE SELECT ON secrets FROM guest")
        answers.append(guest("SELECT id FROM secrets WHERE id = 1"))
        guest("ROLLBACK")
    expect(answers.count(1), 0, what=f"of {len(answers)} reads that were sent after the REVOKE was acknowledged, those that were answered")
