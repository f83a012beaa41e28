"""S4: All of a range's storage goes back to images from before the oldest entries that the journals still have. Its reads and writes rightly fail, but `status` says for ever that storage is catching up, and not that commits are lost.

Each store skips to the present, and waits for a peer to fill the gap. Nobody notices that all three have the same one.
"""
# Slow set: takes long.
import time

from _images import cut_power, put_back, start, take_images
from _machines import THREE, fleet
from rig import Session, expect

with fleet(*[roles.replace(", storage = 1", "") for roles in THREE], *["storage = 1"] * 3) as f:
    stores = f.machines[3:]
    Session(f[0].url).must("CREATE TABLE orders (id serial PRIMARY KEY)")

    def write_until_trimmed():
        session, present = Session(f[0].url), f.status()["epoch"]
        deadline = time.monotonic() + 120
        while f.processes("sequencer")[0]["metrics"].get("sequencer_unwanted_epoch", 0) < present + 2000:
            assert time.monotonic() < deadline
            session("INSERT INTO orders DEFAULT VALUES")
            time.sleep(0.5)
        time.sleep(3)

    cut_power(f)
    take_images(stores)
    start(f.machines)
    assert f.healthy(60)
    write_until_trimmed()

    cut_power(f)
    put_back(stores)
    start(f.machines)
    assert not f.healthy(20)
    print(f.status()["problems"])
    expect(bool(f.status()["losses"]), True, what="whether `status` says that commits have been forgotten")
