"""S1: A damaged store erases itself on the word of a peer that has only read its block cache. If the peer has a bad block too, and restarts before the copy has reached it, those rows are lost, although no row was damaged on both.

The third replica is away for maintenance, as in cluster/the_last_copies_of_a_range_are_not_erased_for_a_bad_byte.py. `verify` overlooks the peer's damage for the same reason.
Promise: D138 (nothing readable is deleted for its damage until another copy is durable; replicas that are damaged in different places repair each other).
Cause: `RocksSnapshot::walk` (crates/commit/storage/src/engine/rocks.rs) only sets `fill_cache(false)` for the checksum of `Question::Contents`. RocksDB still takes any
block that is in its cache from there. So the peer of `Quarantine::tick` has not read its file wherever clients have lately read, which is where the rows matter most.
Seen 3 of 3 times. With CONTROL=1 no client has read from the peer, and the two repair each other.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from rig import *
from _machines import *

ALL, ORDERS = "gateway = 1, checker = 1, journal = 1, sequencer = 1", 8000


def flip_a_bit(machine, share):
    path = max(machine.folder.glob("storage-*/rows/*.sst"), key=lambda it: it.stat().st_size)
    with open(path, "r+b") as file:
        place = int(share * path.stat().st_size)
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, place)[0] ^ 1]), place)


def restart(machine):
    machine.kill()
    machine.start()


with fleet(ALL + ", router = 1", ALL + ", router = 1", ALL, *["storage = 1"] * 3, tuning=["--gateway-cache=0", "--copy-rate=1"]) as f:
    away, first, peer = f.machines[3:]
    session = Session(f[0].url)
    session.must("SET ledgerline.patient_reads = on", "CREATE TABLE orders (id integer PRIMARY KEY, body bytea)")
    f[0].do("maintenance", away.host, "--minutes=10").check_returncode()
    away.kill()
    assert session("INSERT INTO orders SELECT * FROM unnest(%b::integer[], %b)", (list(range(ORDERS)), [os.urandom(700) for _ in range(ORDERS)])) == ORDERS
    time.sleep(70)  # The journals keep a minute for the one that is away.

    restart(peer)
    time.sleep(3)
    if not os.environ.get("CONTROL"):
        first.signal(signal.SIGSTOP)
        for start in range(0, ORDERS, 100):
            assert len(session.rows("SELECT id FROM orders WHERE id = ANY(%s::integer[])", [list(range(start, start + 100))])) == 100
        first.signal(signal.SIGCONT)

    flip_a_bit(first, 0.2)
    flip_a_bit(peer, 0.8)
    meanwhile(lambda: f[0].do("verify", timeout=5))
    deadline = time.monotonic() + 60
    while not any("deleting damaged files" in it.log.read_text() for it in (first, peer)) and time.monotonic() < deadline:
        time.sleep(0.1)
    print("has noticed its damage:", {it.host: "a file is damaged" in it.log.read_text() for it in (first, peer)})
    restart(peer)
    away.start()

    is_healthy, count = f.healthy(60), session("SELECT count(*) FROM orders")
    expect((is_healthy, count), (True, ORDERS), what="health and the count of orders, a minute after all machines were back")
