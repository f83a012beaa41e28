"""S2: A guard for a fix: a `WITH HOLD` cursor whose session has lost its catalog must still give labels and names, as of the fetch.

Promise: B1. Before the fix, such a cursor gave the names of its session's last statement.
"""
from rig import *

with server(gateways=1, gateway_threads=1, journals=1, checkers=1) as s:
    admin, reader = Session(s.url), Session(s.url)
    admin.must("CREATE TYPE state AS ENUM ('s0')", "CREATE TABLE t0 (k int, state state)", "CREATE TABLE staging (k int)")
    reader.must("DECLARE held CURSOR WITH HOLD FOR SELECT 's0'::state, ARRAY['s0'::state], (n, 's0')::t0, 't0'::regclass FROM generate_series(1, 9) n")
    surroundings = [((), ()), (("BEGIN",), ("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE", "COMMIT")),
                    (("BEGIN", "SAVEPOINT a"), ("ROLLBACK TO a", "SELECT FROM staging", "ROLLBACK")), (("BEGIN", "SELECT FROM staging"), ("COMMIT",))]
    for n, (before, after) in enumerate(surroundings, 1):
        admin.must(f"ALTER TYPE state RENAME VALUE 's{n - 1}' TO 's{n}'", f"ALTER TABLE t{n - 1} RENAME TO t{n}", *["TRUNCATE staging"] * 12)
        reader.must(*before)
        expect(reader.rows("FETCH held"), [(f"s{n}", f"{{s{n}}}", f"({n},s{n})", f"t{n}")], what=f"the row after {before}")
        reader.must(*after)
