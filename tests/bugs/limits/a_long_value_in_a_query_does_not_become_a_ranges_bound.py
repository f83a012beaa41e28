"""S4: A few seconds of reads with a long value put that value into the topology, and from then on ordinary inserts make storage run out of memory.

A stored key has at most 8 KB, but a lookup's key may have any length. `Storage::receive_read` (crates/commit/storage/src/node.rs) samples
it whole, unlike the checker, which cuts it to `limits::BOUND_BYTES`. Placement then splits a hot range there (`cuts` in
crates/operate/placement/src/ranges/heat.rs). Every later commit to that range rewrites its `Replica` record, under that key and with both
bounds, and RocksDB keeps each version and its index entries. It also swells every topology, report and subscription. A role that may only
SELECT can do it, and it lasts after that role has gone. Cut the samples to `BOUND_BYTES`, and answer an overlong lookup at the gateway.
"""
# Slow set: takes gigabytes, depends on a race.
from rig import *

LENGTH = 500_000
with cluster(subscribers=6, storage_memory=64, gateway_cache=0) as c:
    owner = Session(c.url)
    owner.must("CREATE TABLE names (club int, name text, PRIMARY KEY (club, name))", "CREATE ROLE reader LOGIN", "GRANT SELECT ON names TO reader")
    storage, began = c.pids("storage"), time.monotonic()

    def search(number):
        reader = Session(c.urls[number % 2].replace("ledgerline@", "reader@"))
        while (c.folder / "topology").stat().st_size < LENGTH and time.monotonic() - began < 40:
            club, names = int((time.monotonic() - began) // 5), [f"m{random.randrange(1000, 2000)}" for _ in range(20)]
            if number == 0:
                reader(f"SELECT count(*) FROM names WHERE club = {club} AND name = ANY (%s)", (names,))
            else:
                reader(f"SELECT count(*) FROM names WHERE club = {club} AND name = '{names[0]}' || repeat('x', {LENGTH})")
            time.sleep(0.025)

    def most_megabytes():
        return max(int(Path(f"/proc/{pid}/statm").read_text().split()[1]) for pid in storage) * 4096 >> 20

    for searcher in [meanwhile(search, number) for number in range(4)]:
        searcher.result()
    clubs = int((time.monotonic() - began) // 5)
    time.sleep(3)
    before, began = most_megabytes(), time.monotonic()
    for number in range(2000):
        owner(f"INSERT INTO names SELECT club, 'm' || n || 'y{number}' FROM generate_series({max(clubs - 1, 0)}, {clubs}) club, generate_series(1000, 2000, 25) n")
        if most_megabytes() > before + 600:
            raise Bug(f"a storage process that was given 64 MB has grown from {before} to {most_megabytes()} MB in {number} small inserts")
        if time.monotonic() - began > 30:
            break
