"""S5: after a clean restart of a source that has a `temp_file_limit`, a following import can end with 53400, and so does each later run and the cut-over.

No data is lost, but the source keeps its log until the operator raises the limit. It takes more changes since the slot was last saved than the limit allows, as after a batch job.
Cause: `last_commit_before` (crates/operate/import/src/source.rs) peeks at the slot. PostgreSQL puts all that it decodes into a temporary file before the filter sees it.
Possible fix: take any lasting failure of the peek for "unproven", and compare every table. Or read the stream itself up to the position, without confirming anything.
It shows every time on PostgreSQL 15. It is a regression of 69c74f0b: the binary before it and 0.4.0 hold. With CONTROL=1 there is no limit.
"""
from _import import Import
from _subscriber import eventually
from rig import *

with postgres() as p, cluster() as c:
    source = Session(p.url)
    data = source("SHOW data_directory")
    source.must("CREATE TABLE orders (id int PRIMARY KEY, note text)")
    if not os.environ.get("CONTROL"):
        source.must("ALTER DATABASE postgres SET temp_file_limit = '5MB'")
    with Import(p.url, c.url) as running:
        source.must("INSERT INTO orders SELECT generate_series(1, 8000), repeat('x', 1000)")
        assert eventually(lambda: Session(c.url)("SELECT count(*) FROM orders"), 8000) == 8000, running.said()
        time.sleep(1)
        owner = ["runuser", "-u", "nobody", "--"] * (os.geteuid() == 0)
        subprocess.run([*owner, POSTGRES / "pg_ctl", "-D", data, "-w", "-l", f"{data}.log", "-m", "fast", "restart"], cwd="/", check=True, capture_output=True)
        Session(p.url).must("INSERT INTO orders VALUES (0)")
        expect(running.cut_over(), True, what="whether the cut-over succeeded")
        expect(Session(c.url)("SELECT count(*) FROM orders"), 8001)
