"""S4: A row stays unreadable (40001) if its last sound copy is in a single block between two bad blocks of one table file.

One store has flipped bits four rows before and after it, and a block has four rows. The other two stores have a flipped bit in the row itself.
Its bytes are still on the first store's disk. It showed in 2 of 2 runs, one of which waited 35 s, though not at each such spot. Wider gaps were repaired.
Promise: D17. Cause, only guessed: `Salvage::of` (crates/commit/storage/src/store/salvage.rs) gives up sound keys beside or between
bad blocks. ceebfdf8 mends that only between files.
With CONTROL=1 the first store has only the earlier bad block, and it holds. The later one alone was not tried.
0.4.0 fails it too.
"""
# Slow set: takes long.
from rig import *
from _stores import *

with cluster(gateways=1, journals=1, checkers=1, gateway_cache=0, storage_memory=64) as c:
    session, stores, bodies = Session(c.url), c.processes("storage"), [os.urandom(1000) for _ in range(3000)]
    session.must("CREATE TABLE files (owner int DEFAULT 1, id int, body bytea, PRIMARY KEY (owner, id))")
    for first in range(0, 3000, 500):
        assert session("INSERT INTO files SELECT 1, unnest(%b::int[]), unnest(%b)", [list(range(first, first + 500)), bodies[first:first + 500]]) == 500
    await_flushes(c)
    time.sleep(13)  # The journals keep ten seconds.
    send(signal.SIGSTOP, *[it["pid"] for it in stores])
    spots = {100 + 141 * n: (16, 12, 8, 4)[n // 2] for n in range(8)}
    for middle, distance in spots.items():
        for id in [middle - distance] if os.environ.get("CONTROL") else [middle - distance, middle + distance]:
            damage_row(stores[0], bodies[id])
        for store in stores[1:]:
            damage_row(store, bodies[middle])
    send(signal.SIGKILL, *[it["pid"] for it in stores])
    time.sleep(3)
    session("SET statement_timeout = '3s'")
    deadline = time.monotonic() + 10
    while isinstance(rows := session.rows("SELECT body FROM files ORDER BY id"), str) and time.monotonic() < deadline:
        time.sleep(1)
    session("SET statement_timeout = '1s'")
    unreadable = [(id, spots[id]) for id in spots if session(f"SELECT body FROM files WHERE owner = 1 AND id = {id}") != bodies[id]]
    files = [path.read_bytes() for path in Path(stores[0]["data_dir"]).glob("rows*/*.sst")] if unreadable else []
    print("still on the first store's disk:", [id for id, _ in unreadable if any(bodies[id][8:24] in it for it in files)])
    expect(unreadable, [], what="the unreadable rows, with their distance from the first store's damage")
