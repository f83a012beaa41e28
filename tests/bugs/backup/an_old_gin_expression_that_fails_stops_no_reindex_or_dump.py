"""S5: After the upgrade from format 7, `REINDEX DATABASE` fails and a dump does not load, if an old GIN index has an expression that fails for a row. The error names no index or table (L22).

Promise: step 4 of the changelog's "How to upgrade", and D97 (what `pg_dump` writes restores).
Cause: format 7 never computed a GIN index's expression, so it took rows that PostgreSQL refuses. Nothing looks for those at the upgrade.
An error that names the index or its table holds too, since the operator can then mend the row.
Seen in 3 of 3 runs, and 0.4.0 has it too. It holds with CONTROL=1, where every row is valid.
"""
from rig import *
from _upgrade import upgraded


def prepare(old):
    body = "{}" if os.environ.get("CONTROL") else "no json"
    old.must("CREATE TABLE events (id int PRIMARY KEY, body text)", "CREATE INDEX events_body ON events USING gin ((body::jsonb))",
             f"INSERT INTO events VALUES (1, '{body}')")


with upgraded(prepare) as (session, _):
    if session("REINDEX DATABASE ledgerline") != -1 and "events" not in session.complaint:
        raise Bug(f"REINDEX DATABASE failed, and did not say where: {session.complaint}")
