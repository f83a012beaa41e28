"""S4: If one machine dies or freezes just as `scale` moves another replica of the sequencer, every read and write fails for over 30 s, although the sequencer has a leader and goes on cutting.

It breaks D6, which allows a second. With the leader paused it is also K35 (D13), which lasts far longer than the election that the documents expect.

Cause: `Snapshots` (crates/commit/router/src/snapshots.rs) asks only the replicas in `topology.sequencer`, but needs a majority of Raft's voters.
The replica that is leaving is no longer listed, and `next_members` (crates/base/consensus/src/group/membership.rs) keeps it as a voter while another
is silent. So two of four voters answer, until placement has replaced the silent one too. Placement plans half a second after it asks, which is the window.

Seen in 3 of 3 runs. The first case is a race, and is tried up to 15 times. With CONTROL=1 the same faults come three seconds later, and no read fails.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long, depends on a race.
from rig import *
from _machines import *

WORK = "checker = 1, journal = 1, storage = 1"


@contextlib.contextmanager
def moving_sequencer():
    """Gives a fleet, and a function that begins to take a follower's machine out of it."""
    with fleet(f"gateway = 1, {WORK}", *[f"router = 1, {WORK}"] * 2, *["sequencer = 1"] * 5) as f, contextlib.ExitStack() as commands:
        def scale_until(has_begun):
            leaver = member(f, leads=False)
            f.machine_of(leaver).roles = ""
            f.write_file()
            scale = subprocess.Popen([BINARY, "scale", "--dir", f[0].folder, "--file", f.file], stderr=subprocess.DEVNULL)
            commands.callback(scale.kill)
            while any(it["node"] == leaver["node"] and not has_begun(it) for it in f.processes()):
                assert not scale.poll()

        Session(f[0].url).must("CREATE TABLE orders (id int)")
        time.sleep(2 + random.random())
        yield f, scale_until


def member(f, leads):
    return next(it for it in f.processes("sequencer") if it["group"] and not it["draining"] and it["leader"] == leads)


def outage_after(f, sign, leads):
    time.sleep(3 if os.environ.get("CONTROL") else 0)
    f.machine_of(member(f, leads)).signal(sign)
    began = time.monotonic()
    time.sleep(1)
    while answer_at(f[0].url, "SELECT count(*) FROM orders") != 0 and time.monotonic() < began + 90:
        pass
    seconds = time.monotonic() - began
    return f"no read for {seconds:.0f} s" if seconds > 5 else None


def follower_dies():
    with moving_sequencer() as (f, scale_until):
        scale_until(lambda leaver: leaver["draining"])
        return outage_after(f, signal.SIGKILL, leads=False)


def leader_is_paused():
    with moving_sequencer() as (f, scale_until):
        # One slow sync at the newcomer keeps the change open for a moment.
        with hung_disk(*[it["pid"] for it in f.processes("sequencer") if not it["group"]]):
            scale_until(lambda leaver: not leaver["group"])
            outage = meanwhile(outage_after, f, signal.SIGSTOP, True)
            time.sleep(1.5)
        return outage.result()


expect_all(("a follower dies", next(filter(None, (follower_dies() for _ in range(15))), None), None),
           ("the leader is paused", leader_is_paused(), None))
