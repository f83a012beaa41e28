"""S1: a cut-over with `--no-compare` opens the target with old values, if the source has replaced the last field of a composite type.

Promises D78, D122. `ALTER TYPE … DROP ATTRIBUTE b, ADD ATTRIBUTE b text` empties that field in every row, with no word in the stream.
The dump stays the same, so the cut-over sees no change of schema. The table's fingerprint (`columns` in crates/operate/import/src/source.rs)
covers the labels of the enums within a column's type, but not the numbers of a composite's fields. So the table is not compared, and the erased values live on.
It shows every time, on 0.4.0 too. CONTROL=1 empties the field by an UPDATE. A refused cut-over holds.
"""
from _import import Import
from rig import *

ROWS = "SELECT id, card::text FROM fans ORDER BY id"
ERASE = "UPDATE fans SET card.number = NULL" if os.environ.get("CONTROL") else "ALTER TYPE card DROP ATTRIBUTE number, ADD ATTRIBUTE number text"

with postgres() as p, cluster() as c:
    source = Session(p.url)
    source.must("CREATE TYPE card AS (holder text, number text)", "CREATE TABLE fans (id int PRIMARY KEY, card card)",
                "INSERT INTO fans VALUES (1, '(Ann,4111)')")
    with Import(p.url, c.url) as running:
        assert running.is_running(), running.said()
        source.must(ERASE, "INSERT INTO fans VALUES (2, '(Bob,5500)')")
        wanted = source.rows(ROWS)
        if running.cut_over("--no-compare"):
            expect(Session(c.url).rows(ROWS), wanted, what="the rows of the opened target")
