"""S4: Two of three machines go back to images from before their last start, and the third keeps its disk. The cluster waits for ever, although the third has every commit, and `status` says only that all are rejoining.

`force-rejoin` refuses the two, and does not help the third. e0bd83f0 does the same. Images that were taken since the last start do catch up.
The two know that their disks are old, so they speak for nobody, and the third cannot tell that its own is not.
"""
# Slow set: takes long.
from _images import cut_power, put_back, start, take_images
from _machines import THREE, answer_at, fleet
from rig import Session, expect

with fleet(*THREE) as f:
    earlier = f.machines[:2]
    Session(f[0].url).must("CREATE TABLE orders (id integer PRIMARY KEY)")
    cut_power(f)
    take_images(earlier)
    start(f.machines)
    assert f.healthy(60)
    Session(f[0].url).must("INSERT INTO orders VALUES (1)")

    cut_power(f)
    put_back(earlier)
    start(f.machines)
    if f.healthy(30):
        expect(answer_at(f[0].url, "SELECT count(*) FROM orders"), 1, what="the count of orders")
    else:
        expect(bool(f.status()["losses"]), True, what="whether the stopped cluster says that commits have been forgotten")
