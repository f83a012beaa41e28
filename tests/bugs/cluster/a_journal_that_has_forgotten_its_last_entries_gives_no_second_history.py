"""S2: A journal's machine is put back with its memory, while a second is out of touch, and the third dies. A storage replica that then catches up misses acknowledged commits, and applies others several times, with no error.

The faults are those of the known issue, but the sequencer is elsewhere and knows better: its cuts name the index and the term of all that was acknowledged.
The journal uses those indexes again. The new entries are void and are retried, yet a replay finds them under the old cuts, where their deadlines have not passed.

Fix: a journal's report names the first index of its term. The sequencer covers nothing of a term that begins at or below its last cut, closes that journal, and lets no replay use it.
"""
# Slow set: takes long.
from rig import *
from _machines import *

REST = "gateway = 1, checker = 1, router = 1, sequencer = 1, storage = 1"
with fleet(*["journal = 1"] * 3, REST, REST, "sequencer = 1", "storage = 1", tuning=["--gateway-cache=0"]) as f:
    laggard, other, clone, front, _, _, store = f.machines
    session = Session(front.url)
    session.must("CREATE TABLE wallets (id integer PRIMARY KEY, spent integer)", "INSERT INTO wallets VALUES (1, 0), (2, 0)")
    time.sleep(3)
    pids = {}
    for machine in f.machines:
        for it in json.loads(machine.do("status", "--json").stdout)["processes"]:
            if it["machine"] == machine.host and it["role"] in ("journal", "storage"):
                pids[machine] = it["pid"]
    witness = open(f"/proc/{pids[clone]}/fd/0", "r+b", buffering=0)

    store.kill()
    laggard.signal(signal.SIGSTOP)
    send(signal.SIGKILL, pids[laggard])
    time.sleep(1)
    clone.signal(signal.SIGSTOP)
    time.sleep(0.2)
    (data,), memory = clone.folder.glob("journal-*"), witness.read()
    shutil.copytree(data, f.folder / "image")
    clone.signal(signal.SIGCONT)
    session.must(*["UPDATE wallets SET spent = spent + 1 WHERE id = 1"] * 5)

    other.kill()
    clone.signal(signal.SIGSTOP)
    send(signal.SIGKILL, pids[clone])
    time.sleep(0.5)
    shutil.rmtree(data)
    shutil.move(f.folder / "image", data)
    os.pwrite(witness.fileno(), memory, 0)
    clone.signal(signal.SIGCONT)
    laggard.signal(signal.SIGCONT)
    later = sum(session("UPDATE wallets SET spent = spent + 1 WHERE id = 2") == 1 for _ in range(2))

    # The routers keep the last 20 s themselves.
    time.sleep(22)
    store.start()
    time.sleep(4)
    # So that it is the one to answer.
    send(signal.SIGSTOP, pids[f[3]], pids[f[4]])
    found = answer_at(front.url, "SELECT array_agg(spent ORDER BY id) FROM wallets")
    # To stop loudly would do too.
    if isinstance(found, list):
        expect(found, [5, later], what="what the two wallets have spent")
