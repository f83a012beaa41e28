"""S2: a migration that widens an identity column, calls `setval` and is rolled back leaves the sequence set back, so ids that are in use are given again.

In PostgreSQL `ALTER COLUMN … TYPE` gives the transaction its own copy of the identity's sequence, as `ALTER SEQUENCE` does, and the rollback drops it.
Promise: D32 and D50.
Cause: `retype_sequences` (crates/sql/ddl/src/sequence.rs) makes no new incarnation if the limits only grow.
Seen in 3 of 3 runs. It holds with ON_POSTGRES=1, and for the case with ALTER SEQUENCE.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    client, cases = Session(s.url), []
    for change in "ALTER SEQUENCE events_id_seq AS bigint", "ALTER TABLE events ALTER id TYPE bigint":
        client.must("DROP TABLE IF EXISTS events", "CREATE TABLE events (id int GENERATED ALWAYS AS IDENTITY, kind int)",
                    "INSERT INTO events (kind) SELECT generate_series(1, 10)",
                    "BEGIN", change, "DELETE FROM events", "SELECT setval('events_id_seq', 1, false)", "ROLLBACK")
        cases.append((f"after {change}, whether the next id is new", client("INSERT INTO events DEFAULT VALUES RETURNING id > 10"), True))
    expect_all(*cases)
