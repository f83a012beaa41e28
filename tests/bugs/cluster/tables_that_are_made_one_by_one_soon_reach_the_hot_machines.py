"""S5: In a cluster with tiers, small tables that are made one after another cut storage into thousands of ranges, which take over a minute to move.

Seen on 356d5060. Under the load of `tests/promises/check tiers` they were 13,000, an emptied store was not healthy for four minutes, and `scale` did not end. Nothing was lost.
Cause: a table goes to the hot tier ten rounds after it got its rows, so the edge between the tiers moves in every round. Each move cuts all 256 buckets again
(`sort` in crates/operate/placement/src/ranges/tiers.rs), and each piece is then copied by itself. No table now becomes hot while earlier ones are on their way.

Promises: D429.
"""
# Slow set: takes long, judges a time.
from _machines import *

TABLES, LIMIT = 30, 60  # One is made in each second. The documents give a small table 10 s


def moving():
    return [it for it in f.status()["warnings"] if "yet to move" in it]


with scratch() as folder:
    f = Fleet(folder, (*THREE, *["storage = 1"] * 3), [])
    f.file.write_text(f.file.read_text().replace("run = { storage = 1 }", 'tier = "cold", run = { storage = 1 }'))
    try:
        f.create()
        assert f.healthy(30)
        session = Session(f[0].url)
        for number in range(TABLES):
            session.must(f"CREATE TABLE small{number} (id int PRIMARY KEY); INSERT INTO small{number} SELECT generate_series(1, 1000)")
            time.sleep(1)
        made = time.monotonic()
        assert any(moving() or time.sleep(1) for _ in range(20)), "no table was moved"
        while left := moving():
            print(f"{time.monotonic() - made:.0f} s: {left}")
            if time.monotonic() > made + LIMIT:
                raise Bug(f"{LIMIT} s after the last table was made, {left[0]}")
            time.sleep(5)
    finally:
        for machine in f.machines:
            machine.kill()
