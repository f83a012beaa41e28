"""S4: If each of three stores has lost the end of one table file, all three are set aside at their next start, although each row is sound on two of them.

Nothing is deleted, but nothing is served either, until a backup is restored.
Promise: D17. Cause: RocksDB refuses to open a store that has such a file, and `Rocks::open` (crates/commit/storage/src/engine/rocks.rs) then starts afresh.
With CONTROL=1 only two stores are damaged.
"""
# Slow set: takes long.
from rig import *
from _stores import *

ROWS, PIECE = 80_000, 1000


def places(store, bodies):
    """The table file that has each of these rows."""
    files = {path: path.read_bytes() for path in Path(store["data_dir"]).glob("rows/*.sst")}
    return [next(path for path, contents in files.items() if body[8:24] in contents) for body in bodies]


with cluster(gateways=1, journals=1, checkers=1, gateway_cache=0, storage_memory=64) as c:
    session, stores = Session(c.url), c.processes("storage")
    session.must("CREATE TABLE files (owner int DEFAULT 1, id serial, body bytea, PRIMARY KEY (owner, id))", "CREATE TABLE later (LIKE files INCLUDING ALL)")
    for table, rows in ("files", ROWS), ("later", ROWS):
        for _ in range(rows // PIECE):
            assert session(f"INSERT INTO {table} (body) SELECT unnest(%b)", [[os.urandom(1000) for _ in range(PIECE)]]) == PIECE
    # These are too far apart for one compacted file to have two.
    bodies = [session(f"SELECT body FROM files WHERE owner = 1 AND id = {id}") for id in (1, ROWS // 2, ROWS)]
    await_flushes(c)
    time.sleep(25)  # The journals keep ten seconds, and compaction has to end.

    send(signal.SIGSTOP, *[it["pid"] for it in stores])
    for number, store in enumerate(stores[:2] if os.environ.get("CONTROL") else stores):
        paths = places(store, bodies)
        assert len(set(paths)) == 3, paths
        os.truncate(paths[number], paths[number].stat().st_size - 4096)
    send(signal.SIGKILL, *[it["pid"] for it in stores])

    time.sleep(2)
    expect([c.healthy(60), session("SELECT count(body) FROM files")], [True, ROWS], what="whether it is healthy, and the rows")
