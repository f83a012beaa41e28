"""S1: Storage is moved to other machines, and then all but those go back to images from before the move. On 8aa78047 a machine that learned the lost topology deleted its stores, which the images still needed.

A supervisor asks any node for the topology while the sequencer has no leader. So here the sequencer's machines start last.
"""
# Slow set: takes long.
import json
import time

from _images import await_named, cut_power, put_back, start, take_images
from _machines import fleet
from rig import Session, expect

LOGS, FRONT = "sequencer = 1, journal = 1", "gateway = 1, checker = 1, router = 1"
with fleet(*[LOGS] * 3, *["storage = 1"] * 3, FRONT, FRONT) as f:
    logs, old, new = f.machines[:3], f[3], f[7]
    earlier = f.machines[:7]

    def stores():
        return [it.name for it in old.folder.glob("storage-*")]

    def wait_until(condition):
        deadline = time.monotonic() + 60
        while not condition() and time.monotonic() < deadline:
            time.sleep(0.2)
        return condition()

    Session(new.url).must("CREATE TABLE orders (id integer PRIMARY KEY)", "INSERT INTO orders VALUES (0)")
    cut_power(f)
    take_images(earlier)
    needed = stores()
    start(f.machines)
    assert needed and f.healthy(60)
    old.roles, new.roles = "checker = 1", FRONT + ", storage = 1"
    f.write_file()
    f[0].do("scale", "--file", f.file).check_returncode()
    expect(wait_until(lambda: not stores()), True, what="whether a store that has really left is deleted")

    cut_power(f)
    put_back(earlier)
    start(f.machines[3:])
    node = needed[0].removeprefix("storage-")
    assert wait_until(lambda: node not in json.loads((old.folder / "running.json").read_text())["pids"])
    start(logs)
    named = await_named(f, [new])
    time.sleep(5)
    expect(stores(), needed, what="the stores of the machine that has learned the lost topology")
    expect(new.host in named, True, what="whether the later machine is named")
