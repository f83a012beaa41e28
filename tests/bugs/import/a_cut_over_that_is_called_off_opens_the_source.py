"""S4: an importer was killed while it called a cut-over off. The same command was then refused, and left both sides closed.

Observed at 776396c. `--cut-over` looked for obstacles to a new request before it had finished calling off the old one.
"""
from rig import *
from _import import Import

with postgres() as p, cluster() as c:
    for name, flag in [("again", "--cut-over"), ("abandoned", "--abandon")]:
        for url in (p.url, c.url):
            Session(url).must(f"CREATE DATABASE {name}")
        old, new = (url.rsplit("/", 1)[0] + "/" + name for url in (p.url, c.url))
        Session(old).must("CREATE TABLE orders (id int PRIMARY KEY)", "INSERT INTO orders VALUES (1)")
        with Import(old, new) as moving:
            Session(new).must("SET default_transaction_read_only = off", "DELETE FROM orders")
            # The importer spares sessions of this name. Its lock lets the source be closed, but not opened.
            reader = Session(old, application_name="ledgerline import")
            reader.must("BEGIN", "TABLE orders")
            asking = subprocess.Popen([BINARY, *moving.words, "--cut-over"], stderr=subprocess.DEVNULL)
            watcher = Session(p.url)
            while not (opener := watcher("SELECT pid FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query ~ '^DROP SCHEMA'")):
                assert asking.poll() is None, moving.said()
                time.sleep(0.05)
            for process in (asking, moving.process):
                process.kill()
                process.wait()
        watcher.must(f"SELECT pg_terminate_backend({opener}, 30000)")
        reader.must("CREATE TABLE obstacle (id int PRIMARY KEY)", "COMMIT")
        assert Session(old)("INSERT INTO orders VALUES (2)") == "25006"
        done = ledgerline(*moving.words, flag, timeout=90)
        assert (done.returncode == 0) == (flag == "--abandon"), done.stderr
        expect_all((f"after {flag}, a write to the source", Session(old)("INSERT INTO orders VALUES (2)"), 1),
                   (f"after {flag}, a write to the target", Session(new)("INSERT INTO orders VALUES (3)"), "25006"))
