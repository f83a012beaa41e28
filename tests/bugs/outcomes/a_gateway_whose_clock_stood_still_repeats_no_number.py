"""S2: if a gateway's clock stands still while it is frozen, as in a paused virtual machine, an open transaction there can draw a number that another has drawn since `setval` or RESTART.

Seen on 60753cf3. It breaks D15. The recall waits 650 ms for a silent gateway, which trusts its blocks for 400 ms by its own clock (`may_be_trusted` in services/sequence_block.rs).
The call must come before the gateway hears of the recall, so here its switch wakes last. A new transaction is safe, since its snapshot shows the change.
This needs libfaketime.
"""
# Slow set: depends on a race.
from rig import *
from _machines import *

[library, *_] = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
NEXT = "SELECT nextval('ids')"
seconds_lost = 0


def is_drawn_twice(change):
    global seconds_lost
    setter, drawer = Session(f[0].url), Session(paused.url)
    setter.must("DROP SEQUENCE IF EXISTS ids", "CREATE SEQUENCE ids CACHE 32")
    drawer.must("SELECT count(nextval('ids')) FROM generate_series(1, 5000)")
    [gateway] = (it["pid"] for it in f.processes("gateway") if it["machine"] == paused.host)
    drawer.must("BEGIN")
    last = drawer(NEXT)
    paused.signal(signal.SIGSTOP)
    began = time.monotonic()
    setter.must(change.format(last + 1))
    theirs = setter(NEXT)
    assert theirs == last + 1, theirs
    seconds_lost += time.monotonic() - began
    clock.write_text(f"-{seconds_lost:.6f}")
    send(signal.SIGCONT, gateway)
    ours = drawer.waiting(NEXT, 0.3)
    paused.signal(signal.SIGCONT)
    is_same = ours.result(30) == theirs
    drawer("ROLLBACK")
    return is_same


with scratch() as folder:
    f = Fleet(folder, (*THREE, "gateway = 1"), ())
    paused, clock = f[3], folder / "clock"
    clock.write_text("+0")
    try:
        f.create(f.machines[:3])
        os.environ.update(LD_PRELOAD=library, FAKETIME_TIMESTAMP_FILE=str(clock), FAKETIME_NO_CACHE="1")
        f.create([paused])
        del os.environ["LD_PRELOAD"]
        assert f.healthy(30)
        changes = "SELECT setval('ids', {}, false)", "ALTER SEQUENCE ids RESTART {}"
        expect_all(*((f"a number came twice after {change}", is_drawn_twice(change), False) for change in changes * 2))
    finally:
        for machine in f.machines:
            machine.kill()
