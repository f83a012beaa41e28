"""S2: `pg_get_indexdef(index, n, …)` gives an exclusion constraint's keys in another order than declared, so scripts/check-rows.sql fails or accuses sound rows.

Promise: D254 (a right description of every supported object), and the changelog's advice to run that script after 0.4.0.
Cause: the keys with `=` are stored first. The whole definition uses `as_declared()`, and the form with a column's number
(crates/sql/introspection/src/inquiries.rs) does not. The script then pairs keys with the wrong operators. For the usual
`EXCLUDE (during WITH &&, room WITH =)` it stops with "operator does not exist: integer && integer", and reports nothing of that database.
Seen 3 of 3 times. 0.4.0 has it. It holds with ON_POSTGRES=1.
"""
from rig import *

with server() as running:
    session, cases = Session(running.url), []
    session.must("CREATE EXTENSION btree_gist")
    for kind, one, other in [("integer", "1", "2"), ("int4range", "'[1,3)'", "'[2,4)'")]:
        session.must(f"CREATE TABLE bookings (room {kind}, during int4range, CONSTRAINT apart EXCLUDE USING gist (during WITH &&, room WITH =))",
                     f"INSERT INTO bookings VALUES ({one}, '[1,5)'), ({other}, '[1,5)')")
        said = subprocess.run([POSTGRES / "psql", "-qX", running.url, "-f", "scripts/check-rows.sql"], capture_output=True, text=True).stderr
        cases += [("the first key", session("SELECT pg_get_indexdef('apart'::regclass, 1, false)"), "during"),
                  ("the first attribute", session("SELECT attname FROM pg_attribute WHERE attrelid = 'apart'::regclass AND attnum = 1"), "during"),
                  ("indkey", session("SELECT indkey::text FROM pg_index WHERE indexrelid = 'apart'::regclass"), "2 1"),
                  (f"the check of sound rows with {kind}", said, "")]
        session.must("DROP TABLE bookings")
    expect_all(*cases)
