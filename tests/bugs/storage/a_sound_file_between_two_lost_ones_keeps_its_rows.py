"""S1: A store that cannot open two table files also gives up the rows of the sound file between them, even if that is their last copy.

One store loses the first and third of three neighbouring files, and the other two stores lose the second. So every row has a sound copy.
All three delete their damaged files within a second, "now that a sound copy of their rows is durable". The second file's 4,000 rows then
get 40001, no store becomes ready, and `status` says that writes wait. The sound file is still on the disk half a minute later.
In the one run that looked again after 90 s, none of eight samples of its bytes was in any table file. It showed in 3 of 3 runs of this load.

Promise: D17, and the runbook's word that a repair deletes nothing until a peer has a copy.
Cause, only guessed from the code: `Salvage::of` (crates/commit/storage/src/store/salvage.rs) finds the end of the damage by `nearest`, which can step
over readable keys. `put_up_fence` deletes all of that. No peer is asked, since the store no longer holds those keys.
It depends on the files' layout: it did not show without the updates, deletions and long rows below.
It came with b149584f: 0.4.0 serves nothing either, but sets the three stores aside with all their files.
With CONTROL=1 the first store loses only its first file.
"""
# Slow set: takes long.
from rig import *
from _stores import *

ROWS, PIECE = 60_000, 1000


def files_in_order(store):
    """Each table file that has some of the samples, with their ids."""
    files = {}
    for path in Path(store["data_dir"]).glob("rows*/*.sst"):
        with contextlib.suppress(FileNotFoundError):
            files[path] = path.read_bytes()
    found = [([id for id, body in samples.items() if body[8:24] in contents], path) for path, contents in files.items()]
    return sorted(it for it in found if it[0])


with cluster(gateways=1, journals=1, checkers=1, gateway_cache=0, storage_memory=64) as c:
    session, stores, samples = Session(c.url), c.processes("storage"), {}
    session.must("CREATE TABLE files (owner int DEFAULT 1, id int, body bytea, PRIMARY KEY (owner, id))")
    for first in range(0, ROWS, PIECE):
        ids, bodies = list(range(first, first + PIECE)), [os.urandom(1000) for _ in range(PIECE)]
        assert session("INSERT INTO files SELECT 1, unnest(%b::int[]), unnest(%b)", [ids, bodies]) == PIECE
        samples[ids[501]] = bodies[501]
    for first in range(0, ROWS, 2 * PIECE):
        for ids, size in (list(range(first, first + 2 * PIECE, 2)), 1000), ([first + 5], 1_100_000):
            upsert = "INSERT INTO files SELECT 1, unnest(%b::int[]), unnest(%b) ON CONFLICT (owner, id) DO UPDATE SET body = excluded.body"
            assert session(upsert, [ids, [os.urandom(size) for _ in ids]]) == len(ids)
        session.must(f"DELETE FROM files WHERE owner = 1 AND id >= {first} AND id < {first + 2 * PIECE} AND id % 7 = 0")
    samples = {id: body for id, body in samples.items() if id % 7}
    await_flushes(c)
    time.sleep(15)  # The journals keep ten seconds.

    send(signal.SIGSTOP, *[it["pid"] for it in stores])
    first, *others = map(files_in_order, stores)
    print([ids for ids, _ in first])
    harmed, wanted = [first[0]] if os.environ.get("CONTROL") else [first[0], first[2]], first[1][0]
    assert all(files[1][0] == wanted for files in others), "the stores' files differ"
    for _, path in harmed + [files[1] for files in others]:
        os.truncate(path, path.stat().st_size // 2)
    send(signal.SIGKILL, *[it["pid"] for it in stores])

    time.sleep(2)
    is_healthy = c.healthy(30)
    session("SET statement_timeout = '5s'")
    unreadable = [id for id in wanted if session(f"SELECT body FROM files WHERE owner = 1 AND id = {id}") != samples[id]]
    on_disk = {id for store in stores for ids, _ in files_in_order(store) for id in ids}
    expect_all(("the sound file's sampled rows that no table file has any more", sorted(set(wanted) - on_disk), []),
               ("those that cannot be read", unreadable, []), ("whether it is healthy", is_healthy, True))
