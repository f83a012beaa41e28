"""S1: an import that follows drops rows of a table whose primary key has a generated column.

`source::tables` in crates/operate/import/src/source.rs leaves generated columns out of the key, and PostgreSQL leaves them out of
the stream. `Shape::new` in follow/batch.rs takes what remains for a unique key, so rows of one batch that share it overwrite each other
in `Changes::added`. Nothing fails, the cut-over reports success and the target takes writes. The difference is told only afterwards.

A fix: treat such a table as having no key (demanding REPLICA IDENTITY FULL), and make `Changes::add` fail on a key that is already there.
"""
# Expected to fail until its bug is fixed.
import re
from rig import *
from _import import Import

with postgres() as p, cluster() as c:
    source = Session(p.url)
    source.must("""CREATE TABLE members (club int, email text, login text GENERATED ALWAYS AS (lower(email)) STORED,
                   PRIMARY KEY (club, login))""")
    check = ledgerline("import", "--from", p.url, "--to", c.url, "--follow", "--check")
    source.must(*re.findall(r"Run: (.*)", check.stdout))
    with Import(p.url, c.url) as moving:
        source.must("INSERT INTO members VALUES (1, 'Ann'), (1, 'Bob'), (1, 'Cy')")
        if moving.is_running() and moving.cut_over():
            expect(Session(c.url).rows("SELECT login FROM members ORDER BY 1"), [("ann",), ("bob",), ("cy",)], what="members after the cut-over")
