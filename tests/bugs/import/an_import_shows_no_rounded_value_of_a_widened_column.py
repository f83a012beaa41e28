"""S2: after the source has widened a column, a following import's target rounds each new value, and shows rows that the source never had.

Promises D78, D132. Widening `numeric(6,2)` to `numeric`, or `timestamp(0)` to `timestamp`, rewrites nothing. The stream's description of the table has the new
type, but `Shape::new` (crates/operate/import/src/follow/batch.rs) keeps only the names, and the COPY into the old column rounds with no error.
The importer says nothing and hides nothing. So reports and exports of the target are wrong until the cut-over, which does copy the table again.
It shows every time, on 0.4.0 too. CONTROL=1 has the wide columns from the start. To stand still, to stop or to give 55000 holds.
"""
from _import import Import
from _subscriber import eventually
from rig import *

ROWS = "SELECT amount::text, at::text FROM fees ORDER BY id"
WIDEN = "ALTER TABLE fees ALTER amount TYPE numeric, ALTER at TYPE timestamp"

with postgres() as p, cluster() as c:
    source = Session(p.url)
    source.must("CREATE TABLE fees (id int PRIMARY KEY, amount numeric(6,2), at timestamp(0))", *[WIDEN] * bool(os.environ.get("CONTROL")))
    with Import(p.url, c.url) as running:
        assert running.is_running(), running.said()
        source.must(WIDEN, "INSERT INTO fees VALUES (1, 0.004, '2030-12-31 23:59:59.7')")
        target = Session(c.url)
        eventually(lambda: target.rows(ROWS) != [], True, 4)
        expect(target.rows(ROWS), source.rows(ROWS), [], "55000", what="the target's rows")
