"""S2: CREATE UNIQUE INDEX IF NOT EXISTS succeeds on a half-built index, which is then removed, so there is no unique index.

A migration whose gateway dies in CREATE UNIQUE INDEX is run again elsewhere, and is told that the index exists. About a minute later
the dead gateway's lease is reclaimed, and `remove_if_unfinished` drops the index without a word. Duplicates are accepted from then
on. In PostgreSQL the first statement would have rolled back, and the second would have built the index. `create_index`
(crates/sql/executor/src/ddl/constraint.rs) skips on the name alone. For an index that is not ready it should wait for the build,
finish it, or fail.
"""
# Slow set: takes long.
from rig import *

with cluster() as c:
    a, b = Session(c.urls[0]), Session(c.urls[1])
    a.must("CREATE TABLE fans (id int PRIMARY KEY, email text)")
    for first in range(1, 100_000, 20_000):
        a.must(f"INSERT INTO fans SELECT g, 'fan' || g FROM generate_series({first}, {first + 19_999}) g")
    gateway = next(p["pid"] for p in c.processes("gateway") if p["url"] == c.urls[0])
    MIGRATION, IS_THERE = "CREATE UNIQUE INDEX IF NOT EXISTS by_email ON fans (email)", "SELECT count(*) FROM pg_class WHERE relname = 'by_email'"

    first = meanwhile(a, MIGRATION)
    while not b(IS_THERE) and not first.done():
        pass
    send(signal.SIGKILL, gateway)
    assert first.result(30) != -1, "the build was over before its gateway died"
    if b(MIGRATION) != -1:
        sys.exit(0)
    for _ in range(120):
        if b(IS_THERE) == 0 or b("SELECT indisvalid FROM pg_index WHERE indexrelid = 'by_email'::regclass") is True:
            break
        time.sleep(1)
    expect(b("INSERT INTO fans VALUES (0, 'fan7')"), "23505", what="a duplicate, after the migration has succeeded")
