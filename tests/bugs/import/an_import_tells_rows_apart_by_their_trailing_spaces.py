"""S2: an import that follows a table without a key deletes the wrong one of two rows whose `bpchar` values differ only in trailing spaces.

Seen after the fixes that followed 95cb781. `remove_by_value` in crates/operate/import/src/follow/batch.rs compares `column::text`, and that cast
trims the spaces. Both rows go, and the one that the source deleted is put back. The cut-over's comparison notices, and calls the cut-over off.
Only `bpchar` without a length is affected.

A fix: compare the values' output, as `format('%L', column)` gives it.
"""
from rig import *
from _import import Import

with postgres() as p, cluster(gateways=1) as c:
    source = Session(p.url)
    source.must("CREATE TABLE codes (code bpchar)", "ALTER TABLE codes REPLICA IDENTITY FULL", "INSERT INTO codes VALUES ('a'), ('a ')")
    with Import(p.url, c.url) as moving:
        assert moving.is_running(), moving.said()
        source.must("DELETE FROM codes WHERE octet_length(code) = 2")
        moving.cut_over()
        expect(Session(c.url).rows("TABLE codes"), [("a",)], what="the target's codes")
