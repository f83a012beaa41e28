"""S1: a column that is added while the import follows, in the way that the guide prescribes, has other values in the target than in the source.

docs/import.md says "Add it to the target in the same way, with the same default". For now(), gen_random_uuid(), a serial, or a change of type with
USING, the stream carries no values, and each side computes its own. `follow` in crates/operate/import/src/steps.rs opens the
target to writes and drops the slot before it compares anything, so `--cut-over --accept-schema-changes` reports success over altered data.
When the difference is told, the application is already writing to the target.

A fix: copy again, or at least compare before the switch, each table whose definition has changed. A refusal would do too.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _import import Import

with postgres() as p, cluster() as c:
    source = Session(p.url)
    source.must("CREATE TABLE tickets (id int PRIMARY KEY)", "INSERT INTO tickets VALUES (1), (2)")
    with Import(p.url, c.url) as moving:
        change = "ALTER TABLE tickets ADD barcode uuid NOT NULL DEFAULT gen_random_uuid()"
        source.must(change)
        Session(c.url).must("SET default_transaction_read_only = off", change)
        if moving.cut_over("--accept-schema-changes"):
            question = "SELECT id, barcode::text FROM tickets ORDER BY id"
            expect(Session(c.url).rows(question), Session(p.url).rows(question), what="the tickets after the cut-over")
