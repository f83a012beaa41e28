"""S1: If all old replicas of a range crash for some seconds while it moves, every slot is lost for good, although no disk is.

Seen on 043c7c69 and on 0.4.1, first in `tests/promises/check tiers --model`. The consumer gets 55000, and so would a continuous backup. The tables keep their rows.
Cause: while no replica that has the range's row log answers, placement takes a joiner for safe without that log, and drops the old replicas
(`has_log` in crates/operate/placement/src/ranges/draft.rs). They had not flushed its last part, and do not replay keys that are no longer theirs.
A possible fix is to keep a silent replica in its range until a joiner has the log.

Promises: D76.
"""
# Slow set: takes long, depends on a race.
from _machines import *
from _stream import changes

OUTAGE = 10  # seconds


def write():
    session = Session(f[0].url)
    while not is_over:
        session("INSERT INTO orders SELECT gen_random_uuid() FROM generate_series(1, 20)")
        time.sleep(0.005)


def has_copied():
    return any(it["metrics"].get("storage_row_log_bytes") for it in f.processes("storage") if f.machine_of(it) in new)


is_over = False
with fleet(*(roles.replace(", storage = 1", "") for roles in THREE), *["storage = 1"] * 3, *[""] * 3) as f:
    old, new, session = f.machines[3:6], f.machines[6:], Session(f[0].url)
    session.must("CREATE TABLE orders (id uuid PRIMARY KEY); CREATE TABLE ballast (id int PRIMARY KEY, filler text)",
                 "SELECT pg_create_logical_replication_slot('feed', 'test_decoding')", "INSERT INTO ballast SELECT generate_series(1, 1000), ''")
    for _ in range(100):  # A long log of few rows, so that a joiner has the rows well before the log
        session.must("UPDATE ballast SET filler = (SELECT string_agg(md5(random()::text || id || n), '') FROM generate_series(1, 64) n)")
    session.must("UPDATE ballast SET filler = ''")
    writer = meanwhile(write)
    for leaver, joiner in zip(old, new):
        leaver.roles, joiner.roles = "router = 1", "storage = 1"
    old[2].roles = "checker = 1"
    f.write_file()
    for machine in new:
        machine.start()
    scale = meanwhile(lambda: f[0].do("scale", "--file", f.file))
    while not has_copied():
        assert not scale.done(), scale.result().stderr
    for machine in old:
        machine.signal(signal.SIGKILL)
    for machine in old:
        machine.kill()
    time.sleep(OUTAGE)
    for machine in old:
        machine.start()
    scale.result()
    assert f.healthy(), f.status()["problems"]
    is_over = True
    writer.result()
    try:
        sent = sum(line.startswith("table public.orders") for line in changes(f[0].url, "feed"))
    except ConnectionError as error:
        raise Bug(error)
    expect(sent, Session(f[0].url)("SELECT count(*) FROM orders"), what="the orders in the slot")
