"""S5: a writer gets 40001 once 17 of the rows that it has read have changed, although only in columns that it has not read.

So a checkout that lists twenty events' names fails whenever their other columns are being updated. With 16 it commits.
Promise: D224 (40001 only if a column and a matching row that it had read have changed), and D38. No document names this limit.
Cause: `MOST_COMPARED` in `refresh` (crates/commit/transaction/src/state/refresh.rs).
Seen in 3 of 3 runs. It holds with ON_POSTGRES=1, and with CONTROL=1, which has 16 rows.
"""
# Expected to fail until its bug is fixed.
from rig import *

ROWS = 16 if os.environ.get("CONTROL") else 20


def outcome(before, after):
    a.must("BEGIN", before)
    rival = b.waiting("UPDATE events SET note = note || '!'")
    answers = [a(after), a("COMMIT")]
    assert rival.result(30) == ROWS
    return "40001" if "40001" in answers else "committed"


with server() as s:
    a, b = Session(s.urls[0]), Session(s.urls[1])
    a.must("CREATE TABLE events (id int PRIMARY KEY, name text, note text, remaining int)",
           f"INSERT INTO events SELECT id, 'tour', '', 100 FROM generate_series(1, {ROWS}) id")
    expect_all(
        ("an update after a listing", outcome("SELECT id, name FROM events", "UPDATE events SET name = 'show' WHERE id = 1"), "committed"),
        ("deltas to all rows", outcome("UPDATE events SET remaining = remaining - 1", "SELECT 1"), "committed"),
    )
