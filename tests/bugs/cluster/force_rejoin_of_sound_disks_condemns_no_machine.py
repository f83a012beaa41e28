"""S1: After a `force-rejoin` that lost nothing, machines that come back late with sound disks are refused and told to empty their directories. If they share another journal, that destroys it.

Under load two machines lose their power, and three seconds later all the others. Two of the latter stay off. Each led a journal, and has appends that reached
no follower and were never acknowledged. The operator forces those journals' other replicas. When the two come back, `run` ends on both, for "commits that
`force-rejoin` lost". They also have the last commits of a third journal, which was not overridden. Once they are emptied as `run` says, the table cannot be read.
It breaks D105 and D1.

Cause: `Group::has_another_history` (crates/base/consensus/src/group/incarnation.rs) takes any entry beyond the override's end for a lost commit,
even if it is beyond the replica's own commit index. `Supervisor::reap` (crates/operate/ledgerline/src/supervisor.rs) then gives up the whole machine.

Seen in 3 of 3 runs. With CONTROL=1 the writers stop before the power goes, and after the same command both machines rejoin.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
import itertools

from rig import *
from _machines import *
from _images import cut_power, start

FRONT, BACK = "gateway = 1, journal = 2", "checker = 1, sequencer = 1, storage = 1"

with fleet(BACK, *[BACK + ", router = 1"] * 2, FRONT, FRONT, "journal = 3", "journal = 2") as f:
    late, followers = f.machines[3:5], f.machines[5:]
    Session(late[0].url).must("CREATE TABLE orders (id int PRIMARY KEY, note text)")
    numbers, acknowledged, over = itertools.count(), [], threading.Event()

    def write(session):
        while not over.is_set() and session(f"INSERT INTO orders VALUES ({(number := next(numbers))}, repeat('x', 4000))") == 1:
            acknowledged.append(number)

    for machine in late * 4:
        meanwhile(write, Session(machine.url))
    time.sleep(1)
    if os.environ.get("CONTROL"):
        over.set()
        time.sleep(1)
    # The power does not fail everywhere in the same instant.
    for machine in followers:
        machine.signal(signal.SIGKILL)
    time.sleep(3)
    cut_power(f)

    start([it for it in f.machines if it not in late])
    time.sleep(3)
    waiting = [it for it in f.processes() if it["state"] == "rejoining"]
    in_pairs = [it["node"] for it in waiting if sum(other["group"] == it["group"] for other in waiting) == 2]
    f[0].do("force-rejoin", *in_pairs).check_returncode()
    time.sleep(2)
    start(late)
    if not f.healthy(20):
        print("with all machines started:", f.status()["problems"][:1])
    for machine in late:
        if machine.run.poll() is not None:
            print(ledgerline("run", *machine.words(), timeout=10).stderr.strip())
            machine.wipe()
            machine.start()
    if not f.healthy(45):
        raise Bug(f"of {len(acknowledged)} acknowledged orders, a read gets {answer_at(late[0].url, 'SELECT count(*) FROM orders')!r}. "
                  f"`status` says {f.status()['problems'][:1]}")
    expect(Session(late[0].url)("SELECT count(*) FROM orders WHERE id = ANY(%s)", [acknowledged]), len(acknowledged), what="the acknowledged orders")
