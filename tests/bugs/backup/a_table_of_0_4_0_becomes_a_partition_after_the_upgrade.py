"""S5: A table of 0.4.0 might not pass for its new parent's like, since their stored SQL is read by different rules.

Promise: D143. This guards a fix, and has never shown its bug. LEDGERLINE_0_4_0 names the binary of 0.4.0.
"""
# Slow set: takes long.
import rig
from rig import *

COLUMNS = "(id int, fan text CONSTRAINT named CHECK (fan <> ''), twice int GENERATED ALWAYS AS (id * 2) STORED)"
this = rig.BINARY
with scratch() as folder:
    rig.BINARY = os.environ["LEDGERLINE_0_4_0"]
    with Cluster(folder / "cluster") as old:
        Session(old.url).must(f"CREATE TABLE early {COLUMNS}", "CREATE INDEX ON early (lower(fan)) WHERE id > 0")
    rig.BINARY = this
    with Cluster(folder / "cluster") as new:
        assert new.healthy()
        new.do("upgrade").check_returncode()
        session = Session(new.url)
        session.must(f"CREATE TABLE orders {COLUMNS} PARTITION BY RANGE (id)", "CREATE INDEX ON orders (lower(fan)) WHERE id > 0")
        expect_all(("the attachment", session("ALTER TABLE orders ATTACH PARTITION early DEFAULT"), -1),
                   ("its indexes", session("SELECT count(*) FROM pg_indexes WHERE tablename = 'early'"), 1))
