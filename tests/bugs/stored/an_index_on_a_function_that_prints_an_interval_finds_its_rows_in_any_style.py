"""S2: With `intervalstyle = iso_8601`, a search through an index on an immutable function that prints an interval finds nothing, even in the very session that made the index and the rows.

The index's entries are computed in the default style, whatever its author's is, and the query's side in the session's own. The index is used all the same.
So `length_key(length) = length_key('90 minutes')` finds no row, where a scan finds it. PostgreSQL is right as long as all sessions have one style.

Promises: D149 (a query gives the same rows through any index), D98, and docs/sql.md (PostgreSQL's answer, or 0A000).

Cause (read, and borne out by the control): a table's expression runs under `PinnedSettings` (crates/sql/planner/src/plan/pinned.rs), which keep only the author's zone and
order of dates. Whether a session may use the index goes by its `calendar` alone (`IndexLayout` in plan/layout.rs), which has no style of output.

Suggested fix: let no session with another style use an index that prints such a value, as is done for another zone.

It showed in every run. 0.4.1 has it too.
Control: ON_POSTGRES=1. With CONTROL=1 the session keeps the default style, and the test holds.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server(journals=1) as running:
    sql = Session(running.url)
    sql.must(
        *["SET intervalstyle = iso_8601"] * (not os.environ.get("CONTROL")),
        "CREATE FUNCTION length_key(length interval) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT length::text'",
        "CREATE TABLE shows (id int PRIMARY KEY, length interval)",
        "INSERT INTO shows SELECT id, id * interval '1 minute' FROM generate_series(1, 3000) id",
    )
    query = "SELECT id FROM shows WHERE length_key(length) = length_key('90 minutes')"
    assert sql.rows(query) == [(90,)], sql.complaint
    assert sql("CREATE INDEX ON shows (length_key(length))") in (-1, "0A000"), sql.complaint
    expect(sql.rows(query), [(90,)], what="the show of 90 minutes, once there is an index")
