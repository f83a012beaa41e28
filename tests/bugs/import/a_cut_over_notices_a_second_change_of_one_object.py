"""S2: Once both sides have had one change of a function, a column or an enum, a cut-over goes ahead although the target lacks a second change of it.

The target then charges the old fee, rounds a price that the source keeps, and refuses the source's newest label. The command only remarks that the
two sides "print" these differently, and closes the source. Without the first migration, it refuses the same second one.
Promises D78 and D122, and import.md: it refuses "if the source has changed or dropped an object and the target has not". No fault. 0.4.0 has the bug too.
Cause: `is_behind` in `compare` (crates/operate/import/src/catalogs.rs) needs `ours == our_first`, so any change in the target passes for the right one.
That is another condition than `is_reprinted`, of the known issue about a cast.
Seen 3 of 3 on 4663694d. It holds with CONTROL=1, which leaves out the first migration.
"""
import os

from _import import Import
from rig import Session, cluster, expect_all, postgres

PROBES = {"the fee": "SELECT fee()", "a new price": "INSERT INTO prices VALUES (1, 1.2345) RETURNING amount::text", "the label": "SELECT 'step4'::stage::text"}


def migration(step):
    return f"""CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT {step}';
               ALTER TABLE prices ALTER amount TYPE numeric(10, {step}); ALTER TYPE stage ADD VALUE 'step{step}'"""


with postgres() as p, cluster(gateways=1) as c:
    source = Session(p.url)
    source.must("CREATE TYPE stage AS ENUM ('new')", "CREATE TABLE prices (id int PRIMARY KEY, amount numeric)", migration(1))
    with Import(p.url, c.url) as moving:
        assert moving.is_running(), moving.said()
        if not os.environ.get("CONTROL"):
            for side in Session(c.url), source:
                side.must("SET default_transaction_read_only = off", migration(2))
        source.must(migration(4), "BEGIN")
        wanted = {what: source(probe) for what, probe in PROBES.items()}
        source.must("ROLLBACK")
        if moving.cut_over("--accept-schema-changes"):
            expect_all(*((what, Session(c.url)(probe), wanted[what]) for what, probe in PROBES.items()))
        else:
            assert '"fee"' in moving.answer.stderr, moving.answer.stderr
