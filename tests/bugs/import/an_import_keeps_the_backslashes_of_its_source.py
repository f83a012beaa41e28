r"""S2: if the source has standard_conforming_strings = off, `import` succeeds, and every backslash in a default, a check or a view is doubled.

The importer's own sessions turn that setting on, but pg_dump gets none of them (`dump`, crates/operate/import/src/schema.rs). It then escapes
its literals the old way and says so with a SET, which `translate` throws away. So a check lets in what it forbade.

Fix: pass pg_dump the same settings, in PGOPTIONS.
"""
# Expected to fail until its bug is fixed.
from rig import *

os.environ["PATH"] = f"{POSTGRES}:{os.environ['PATH']}"

with postgres() as source, cluster() as c:
    Session(source.url).must(r"CREATE TABLE t (k int PRIMARY KEY, folder text DEFAULT 'C:\tickets', name text CHECK (name !~ '\d'))",
                             "ALTER DATABASE postgres SET standard_conforming_strings = off")
    if ledgerline("import", "--from", source.url, "--to", c.url).returncode == 0:
        target = Session(c.url)
        expect_all(
            ("the default", target("INSERT INTO t (k) VALUES (1) RETURNING folder"), r"C:\tickets"),
            ("a name with a digit", target("INSERT INTO t (k, name) VALUES (2, 'r2d2')"), "23514"),
        )
