"""S4: One flipped bit in the small file `topology` puts all the data of an `up` cluster out of reach for good, though every row and every log is there three times.

If the file is missing, `up` even advises to empty the directory. No command or page says how to get it back.

Cause: `up::serve` (crates/operate/ledgerline/src/up.rs) has only that one copy to start from. `run` asks the other machines, but here there are none.
Fix: keep a copy in each sequencer's directory, or read the topology from the sequencer's logs, which have it.
"""
# Expected to fail until its bug is fixed.
from rig import *

with scratch() as folder:
    with Cluster(folder / "cluster") as c:
        Session(c.url).must("CREATE TABLE orders AS SELECT generate_series(1, 100)")
    content = bytearray((c.folder / "topology").read_bytes())
    content[40] ^= 1
    (c.folder / "topology").write_bytes(content)
    try:
        with Cluster(c.folder) as c:
            expect(Session(c.url)("SELECT count(*) FROM orders"), 100)
    except RuntimeError as error:
        raise Bug(error)
