"""S2: if a gateway's clock stands still while it is frozen, as in a paused virtual machine, a statement that is already running there, such as a COPY, can draw a number that another has drawn since `setval`.

It breaks D15. A statement asks for the present when it begins, and from then on only every 400 ms by its own clock (`is_up_to_date` in execute/sequence/recall.rs).
The row must come before the gateway hears of the recall, so here its switch wakes last. This needs libfaketime.
Fix, not tried: ask again after every wait for the client or for a lock. That costs a COPY a round trip for each piece of its data.
"""
# Slow set: depends on a race.
from rig import *
from _machines import *

[library, *_] = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
seconds_lost = 0


def is_drawn_twice():
    global seconds_lost
    setter, drawer = Session(f[0].url), Session(paused.url)
    setter.must("DROP TABLE IF EXISTS t", "CREATE TABLE t (id bigserial, n int)")
    setter.must("ALTER SEQUENCE t_id_seq CACHE 32")
    [gateway] = (it["pid"] for it in f.processes("gateway") if it["machine"] == paused.host)
    last = drawer("SELECT max(nextval('t_id_seq')) FROM generate_series(1, 5000)")
    with drawer.connection.cursor().copy("COPY t (n) FROM STDIN") as copy:
        paused.signal(signal.SIGSTOP)
        began = time.monotonic()
        setter.must(f"SELECT setval('t_id_seq', {last + 1}, false)")
        theirs = setter("SELECT nextval('t_id_seq')")
        seconds_lost += time.monotonic() - began
        clock.write_text(f"-{seconds_lost:.6f}")
        send(signal.SIGCONT, gateway)
        copy.write("1\n")
        drawer.connection.pgconn.flush()
        time.sleep(0.1)
        paused.signal(signal.SIGCONT)
    return drawer("SELECT id FROM t") == theirs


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
        expect_all(*(("a number came twice", is_drawn_twice(), False) for _ in range(3)))
    finally:
        for machine in f.machines:
            machine.kill()
