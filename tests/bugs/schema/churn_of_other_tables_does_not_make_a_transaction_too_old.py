"""S5: With no fault, truncating and filling one table makes every long transaction on other, idle tables fail with "snapshot too old".

A checker keeps a floor for each storage and bucket of which it has forgotten a change, and never lets one go, even when the storage
is retired. At 65,536 floors, which is 256 storages for one checker, `History::forget_oldest` (crates/commit/checker/src/history.rs)
drops them all and moves `start` up. Every older snapshot is then refused for any range. TRUNCATE, rewrites and temporary tables all
make new storage, so this comes round again and again. It fails the large transactions, rewrites and index builds that require their
table, which docs/sql.md says fail only if that table is written. Drop the oldest floors, or those of emptied storage, and not all.
"""
# Slow set: takes long.
from rig import *

with cluster(checkers=1) as c:
    a, b = Session(c.urls[0]), Session(c.urls[1])
    a.must("CREATE TABLE idle (id int PRIMARY KEY, v int)", "INSERT INTO idle VALUES (1, 1)", "CREATE TABLE staging (id int PRIMARY KEY)",
           "BEGIN", "CREATE INDEX ON idle (v)")
    for _ in range(370):
        b.must("TRUNCATE staging", "INSERT INTO staging SELECT generate_series(1, 1200)")
    time.sleep(7)
    committed = a("COMMIT")
    assert max(p["metrics"]["sequencer_generations_total"] for p in c.processes("sequencer")) <= 1, "a checker lost its seat"
    expect(committed, -1, what=f"COMMIT ({a.complaint})")
