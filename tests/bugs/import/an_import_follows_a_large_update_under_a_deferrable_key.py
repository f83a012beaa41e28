"""S4: an import stops for good at a transaction of over 16 MB that relies on a deferrable unique constraint, as `SET place = place + 1` does.

The importer ends with 23505, and so does each further run and each cut-over. The source keeps its WAL meanwhile.

Promise: D78 (whole transactions; docs/import.md says "of any size").
Cause: `Follower::commit` in crates/operate/import/src/follow.rs applies a large transaction in parts of `PART_BYTES`, and does not
defer the constraints, so the target checks them after each part.
Seen 3 of 3. It holds with CONTROL=1, where the transaction has 9 MB.
"""
# Expected to fail until its bug is fixed.
from _import import Import
from rig import *

ROWS = 10_000 if os.environ.get("CONTROL") else 25_000

with postgres() as old, cluster() as new:
    source = Session(old.url)
    source.must("CREATE TABLE queue (fan int PRIMARY KEY, place int UNIQUE DEFERRABLE, note text)",
                f"INSERT INTO queue SELECT g, g, repeat('x', 900) FROM generate_series(1, {ROWS}) g")
    with Import(old.url, new.url) as moving:
        assert moving.is_running(), moving.said()
        source.must("UPDATE queue SET place = place + 1")
        expect(moving.cut_over(), True, what="whether the cut-over succeeds")
    expect(Session(new.url)("SELECT count(*) FROM queue WHERE place = fan + 1"), ROWS)
