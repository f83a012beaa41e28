"""S1: A sequencer's machine is put back with its memory, while a second is out of touch, and the third dies. Commits that are acknowledged AFTER that are then lost, with no error, and `verify` agrees.

The faults are those of the known issue, but the harm is another, and can be prevented: the journals, routers and storage are elsewhere, and have all that came before.
The sequencer uses its last epochs again. Storage has applied those numbers, and passes over what they now hold, while a gateway that was idle acknowledges by the cuts alone.

Fix: a new leader of the sequencer cuts nothing until it has heard a router of each shard. If one has merged a later epoch than the leader's last (`Holdings::merged`), the log has forgotten.
Here the snapshot is the machine's directory and the memory in which its log's witness is kept.
"""
# Slow set: takes long.
from rig import *
from _machines import *

REST = "gateway = 1, checker = 1, router = 1, journal = 1, storage = 1"
with fleet(*["sequencer = 1"] * 3, REST, REST, "journal = 1, storage = 1") as f:
    laggard, other, clone, busy, idle, _ = f.machines
    session = Session(busy.url)
    session.must("CREATE TABLE orders (id integer PRIMARY KEY)")
    time.sleep(3)
    pids = {f.machine_of(it): it["pid"] for machine in f.machines[:3]
            for it in json.loads(machine.do("status", "--json").stdout)["processes"] if it["machine"] == machine.host}
    witness = open(f"/proc/{pids[clone]}/fd/0", "r+b", buffering=0)

    laggard.signal(signal.SIGSTOP)
    send(signal.SIGKILL, pids[laggard])
    time.sleep(1)
    clone.signal(signal.SIGSTOP)
    time.sleep(0.2)
    (data,), memory = clone.folder.glob("sequencer-*"), witness.read()
    shutil.copytree(data, f.folder / "image")
    clone.signal(signal.SIGCONT)
    for id in range(100):
        session.must(f"INSERT INTO orders VALUES ({id})")
        time.sleep(0.03)

    other.kill()
    clone.signal(signal.SIGSTOP)
    send(signal.SIGKILL, pids[clone])
    time.sleep(0.5)
    shutil.rmtree(data)
    shutil.move(f.folder / "image", data)
    os.pwrite(witness.fileno(), memory, 0)
    clone.signal(signal.SIGCONT)
    laggard.signal(signal.SIGCONT)

    later = {}
    for id in range(1000, 1200):
        later[id] = meanwhile(answer_at, (busy, idle)[id % 2].url, f"INSERT INTO orders VALUES ({id})")
        time.sleep(0.05)
    acknowledged = {id for id, answer in later.items() if answer.result() == 1}
    found = answer_at(busy.url, "SELECT array_agg(id) FROM orders")
    # To stop loudly would do too.
    if isinstance(found, list):
        print(f"{len(set(range(100)) - set(found))} of the 100 earlier orders are lost")
        expect(len(acknowledged - set(found)), 0, what=f"how many of {len(acknowledged)} later orders were acknowledged and are not there")
