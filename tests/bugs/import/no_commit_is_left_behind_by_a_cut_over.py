"""S1: after the cut-over the source still acknowledges the writes of any client that says BEGIN READ WRITE, and they never reach the target.

docs/import.md admits that the source is read-only "by a mere default". Drivers send that BEGIN when the application has asked for a read-write transaction, and pools reconnect by themselves.
crates/operate/import/src/source.rs only sets default_transaction_read_only. Fix: also close the source to the application, as by a connection limit of 0, or revoke its rights.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _scenes import until

os.environ["PATH"] = f"{POSTGRES}:{os.environ['PATH']}"

with postgres() as source, cluster() as c:
    Session(source.url).must("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)", "CREATE USER shop; GRANT ALL ON orders TO shop")
    sides = ["import", "--from", source.url, "--to", c.url]
    importer = subprocess.Popen([BINARY, *sides, "--follow"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        here = Session(c.url)
        assert until(lambda: here("SELECT count(*) FROM orders"), 1, 60) == 1
        assert until(lambda: ledgerline(*sides, "--cut-over", timeout=60).returncode, 0, 30) == 0
        with contextlib.suppress(psycopg.Error), psycopg.connect(source.url, user="shop") as shop:
            shop.read_only = False
            shop.execute("INSERT INTO orders VALUES (2)")
        importer.wait(60)
        expect(here("SELECT count(*) FROM orders"), Session(source.url)("SELECT count(*) FROM orders"), what="the acknowledged orders in the target")
    finally:
        importer.kill()
