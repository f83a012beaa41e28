"""S2: while an import follows its source, a transaction with over 16 MB of changes is applied in parts, and readers of the target see part of it.

docs/import.md admits it, and invites reports on the target meanwhile. The second promise is that no reader sees part of a transaction.
crates/operate/import/src/follow.rs commits at DIVIDED_BYTES. Fix: apply it in one transaction, which may now be of any size.
"""
# Slow set: depends on a race.
from rig import *
from _scenes import until

os.environ["PATH"] = f"{POSTGRES}:{os.environ['PATH']}"

with postgres() as source, cluster() as c:
    there, here = Session(source.url), Session(c.url)
    there.must("CREATE TABLE orders (id int PRIMARY KEY, details text); INSERT INTO orders VALUES (0, '')")
    importer = subprocess.Popen([BINARY, "import", "--from", source.url, "--to", c.url, "--follow"],
                                stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        assert until(lambda: here("SELECT count(*) FROM orders"), 1, 60) == 1
        there.must("INSERT INTO orders SELECT n, repeat(md5(n::text), 50) FROM generate_series(1, 30000) n")
        seen = set()
        last = until(lambda: seen.add(count := here("SELECT count(*) FROM orders")) or count, 30001, 120)
        expect(seen - {1, 30001, "40001"}, set(), what="counts that the source never had")
        assert last == 30001
    finally:
        importer.kill()
