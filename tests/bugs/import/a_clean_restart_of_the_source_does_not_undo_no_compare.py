"""S5: After one clean restart of an import's source, `--cut-over --no-compare` reads and compares every table while nobody can write.

No answer is wrong. It is a regression of 06c06b46, whose journal names it as a cost that "may" arise. On PostgreSQL 15 it arose after each of 10 restarts, of an idle source too. Six clean restarts of PostgreSQL 18 did not show it.
The importer says that the source "may have lost transactions", and no flag or later run takes the mark back. So the pause grows with the whole database, which the flag is there to avoid.
An import that 0.4.0 began gets the same message and comparison from this binary if its slot is behind, although the source has never restarted.

Cause: `allow_for_restart` (crates/operate/import/src/steps.rs) trusts only a slot that is level with the target. PostgreSQL 15 does not save a slot whose position alone has moved, even at a clean shutdown.
0.4.0 and the binary before the fix hold. With CONTROL=1 the source is not restarted.
"""
from _import import Import
from _subscriber import eventually
from rig import *

with postgres() as p, cluster() as c:
    source = Session(p.url)
    data = source("SHOW data_directory")
    source.must("CREATE TABLE orders (id int PRIMARY KEY)", "INSERT INTO orders SELECT generate_series(1, 1000)")
    with Import(p.url, c.url) as running:
        source.must("INSERT INTO orders VALUES (0)")
        assert eventually(lambda: Session(c.url)("SELECT count(*) FROM orders"), 1001) == 1001, running.said()
        time.sleep(2)
        if not os.environ.get("CONTROL"):
            owner = ["runuser", "-u", "nobody", "--"] * (os.geteuid() == 0)
            subprocess.run([*owner, POSTGRES / "pg_ctl", "-D", data, "-w", "-l", f"{data}.log", "-m", "fast", "restart"], cwd="/", check=True, capture_output=True)
        assert running.cut_over("--no-compare"), running.said()
        expect("same 1001 rows" in running.said() + running.answer.stderr, False, what="whether the untouched table was compared during the pause")
