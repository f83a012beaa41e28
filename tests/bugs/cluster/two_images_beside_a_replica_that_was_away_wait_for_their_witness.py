"""S1: Two of the sequencer's machines go back to images while the third is out of touch, and a gateway that saw later commits is paused. The cluster acknowledges new commits.

It breaks D2 and D146. No roll is called, because the third has not rebooted, although it knows no more than the images do.
"""
# Slow set: takes long.
from rig import *
from _machines import *
from _images import *

ALL = "checker = 1, journal = 1, sequencer = 1, router = 1, storage = 1"
with fleet(THREE[0], ALL, ALL, "gateway = 1") as f:
    laggard, imaged, witness = f[0], f.machines[1:3], f[3]
    Session(witness.url).must("CREATE TABLE seats (id int PRIMARY KEY)")
    # Its supervisor outlasts them, and so they do not count as rebooted. Paused ones would later find the commit in their sockets.
    processes = [it["pid"] for it in f.processes() if it["machine"] == laggard.host] + [laggard.switch()]
    laggard.signal(signal.SIGSTOP)
    send(signal.SIGKILL, *processes)
    time.sleep(2)
    for machine in imaged:
        machine.signal(signal.SIGSTOP)
    time.sleep(0.2)
    take_images(imaged)
    for machine in imaged:
        machine.signal(signal.SIGCONT)
    time.sleep(2)
    Session(witness.url).must("INSERT INTO seats VALUES (1)")

    witness.signal(signal.SIGSTOP)
    put_back(imaged)
    start(imaged)
    laggard.signal(signal.SIGCONT)
    time.sleep(5)
    if 1 in [answer_at(laggard.url, "INSERT INTO seats VALUES (1)") for _ in range(2)]:
        raise Bug("one primary key was inserted twice")
    expect(witness.host in f.status()["problems"][0], True, what="whether `status` names the silent gateway")
    witness.signal(signal.SIGCONT)
    expect(await_named(f, [witness]), [witness.host], what="the machines that have seen another history")
