"""A journal whose logs are damaged in different places."""
import time

from _images import cut_power, start
from _machines import answer_at, fleet
from rig import Session, expect

ALL = "gateway = 1, checker = 1, journal = 1, sequencer = 1, storage = 1"


def expect_all_orders(damaged, restarts_first=False):
    """Commits 50 orders, and cuts the power. Then each machine in turn gets a flipped bit in one of the `damaged` orders."""
    with fleet(ALL + ", router = 1", ALL + ", router = 1", ALL) as f:
        session = Session(f.machines[0].url)
        session.must("CREATE TABLE orders (id int PRIMARY KEY, note text)")
        for n in range(50):
            session.must(f"INSERT INTO orders VALUES ({n}, 'order number {n}.')")
        if restarts_first:
            cut_power(f)
            start(f.machines)
            time.sleep(5)
        cut_power(f)
        for machine, n in zip(f.machines, damaged, strict=False):
            note = f"order number {n}.".encode()
            (log,) = (it for it in machine.folder.glob("journal-*/*.log") if note in it.read_bytes())
            contents = bytearray(log.read_bytes())
            contents[contents.index(note)] ^= 1
            log.write_bytes(contents)
        start(f.machines)
        time.sleep(30)
        count = answer_at(f.machines[0].url, "SELECT count(*) FROM orders")
        expect(count, 50, what=f"the acknowledged orders, while `status` says {f.status()['problems']}")
        written = answer_at(f.machines[0].url, "INSERT INTO orders VALUES (50)")
        expect(written, 1, what=f"a new order, while `status` says {f.status()['problems']}")
