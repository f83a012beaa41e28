"""S4: If all three replicas of a range each have a different truncated data file that is not yet compacted, none of them serves, although each row is intact on two of them.

Nothing is deleted, but nothing is served either, until a backup is restored.
Promise: D17. Cause: see journal/bugs/a-bad-file-in-level-0-costs-its-store.md.
With CONTROL=1 only two stores are damaged.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from rig import *
from _stores import *

PIECE = 300

with cluster(gateways=1, journals=1, checkers=1, gateway_cache=0, storage_memory=64) as c:
    session, stores, samples = Session(c.url), c.processes("storage"), []
    session.must("CREATE TABLE files (id serial PRIMARY KEY, body bytea)")
    for _ in stores:
        bodies = [os.urandom(1000) for _ in range(PIECE)]
        assert session("INSERT INTO files (body) SELECT unnest(%b)", [bodies]) == PIECE
        samples.append(bodies[0][8:24])
        await_flushes(c)
    time.sleep(13)  # The journals keep ten seconds.

    send(signal.SIGSTOP, *[it["pid"] for it in stores])
    for number, store in enumerate(stores[:2] if os.environ.get("CONTROL") else stores):
        paths = [next(path for path in Path(store["data_dir"]).glob("rows/*.sst") if sample in path.read_bytes()) for sample in samples]
        assert len(set(paths)) == 3, paths
        os.truncate(paths[number], paths[number].stat().st_size - 100)
    send(signal.SIGKILL, *[it["pid"] for it in stores])

    time.sleep(2)
    is_healthy = c.healthy(30)
    print("set aside:", [len(list(Path(it["data_dir"]).glob("rows.damaged-*"))) for it in stores])
    expect([is_healthy, session("SELECT count(body) FROM files")], [True, 3 * PIECE], what="whether it is healthy, and the rows")
