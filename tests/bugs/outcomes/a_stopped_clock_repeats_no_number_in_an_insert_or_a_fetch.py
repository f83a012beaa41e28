"""S2: after `setval`, a gateway whose clock stood still while it was frozen gives an insert or a cursor a number that another has drawn.

Seen on 60753cf3. The call must come before the gateway hears of the recall, so its switch wakes last. This needs libfaketime.
"""
# Slow set: depends on a race.
from rig import *
from _machines import *

[library, *_] = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
NEXT = "SELECT nextval('t_id_seq')"
INSERT = "INSERT INTO t DEFAULT VALUES RETURNING id"
CASES = {
    "a lone insert": ((), INSERT),
    "a later insert": (("BEGIN",), INSERT),
    "another role's insert": (("SET ROLE clerk", "BEGIN"), INSERT),
    "a fetch": (("BEGIN", f"DECLARE c CURSOR FOR {NEXT} FROM generate_series(1, 9)"), "FETCH c"),
}
seconds_lost = 0


def is_drawn_twice(opening, draw):
    global seconds_lost
    setter, drawer = Session(f[0].url), Session(paused.url)
    setter.must("DROP TABLE IF EXISTS t", "CREATE TABLE t (id bigserial PRIMARY KEY)", "GRANT ALL ON t, t_id_seq TO clerk")
    setter.must("ALTER SEQUENCE t_id_seq CACHE 32")
    drawer.must("SELECT count(nextval('t_id_seq')) FROM generate_series(1, 5000)", *opening)
    [gateway] = (it["pid"] for it in f.processes("gateway") if it["machine"] == paused.host)
    last = drawer(draw)
    paused.signal(signal.SIGSTOP)
    began = time.monotonic()
    setter.must(f"SELECT setval('t_id_seq', {last + 1}, false)")
    theirs = setter(NEXT)
    assert theirs == last + 1, theirs
    seconds_lost += time.monotonic() - began
    clock.write_text(f"-{seconds_lost:.6f}")
    send(signal.SIGCONT, gateway)
    ours = drawer.waiting(draw, 0.3)
    paused.signal(signal.SIGCONT)
    number = ours.result(30)
    assert isinstance(number, int), number
    drawer("ROLLBACK")
    return number == theirs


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
        Session(f[0].url).must("CREATE ROLE clerk")
        expect_all(*((f"a number came twice in {name}", is_drawn_twice(*case), False) for name, case in CASES.items()))
    finally:
        for machine in f.machines:
            machine.kill()
