"""S1: If all old replicas of a moving range are down for three minutes, and the new one that serves it restarts meanwhile, every slot is still lost.

No disk is lost, and the journals are far from full. The new machines restart one at a time, for three seconds each.

Promises: D76, D612, docs/replication.md ("The journals keep all that the silent ones have missed").
Cause (read): `finish_copies` in placement/src/ranges/repair.rs holds a joiner back only while some replica `is_safe`. While the one promoted replica is
silent or behind, a second is promoted. Once both are well, the range's second best replica is a new one, and the journals go on without the keepers.
Fix: have the journals' trimming itself wait for a keeper, or promote no second joiner until the first is dead, and then in its place.
It showed in 2 of 2 runs, of about 270 s: two new stores had become replicas of all ranges, and the journals held 9 MB.
CONTROL=1 leaves out the restarts, and held in 2 of 2. In one the journals held 103 MB. In the other, writes were held back, so it shows little.
"""
# Slow set: takes long, depends on a race.
from _machines import *
from _stream import changes


def write():
    session = Session(f[0].url)
    while not is_over:
        session("INSERT INTO orders SELECT gen_random_uuid() FROM generate_series(1, 20)")
        time.sleep(0.05 if is_out else 0.005)


def has_copied():
    return any(it["metrics"].get("storage_row_log_bytes") for it in f.processes("storage") if f.machine_of(it) in new)


is_over = is_out = False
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
    scale = meanwhile(lambda: f[0].do("scale", "--file", f.file, timeout=600))
    while not has_copied():
        assert not scale.done(), scale.result().stderr
    for machine in old:
        machine.signal(signal.SIGKILL)
    for machine in old:
        machine.kill()
    is_out = True
    time.sleep(50)
    for machine in [] if os.environ.get("CONTROL") else new:
        machine.kill()
        time.sleep(3)
        machine.start()
        time.sleep(7)
    answers = []
    end = time.monotonic() + (130 if os.environ.get("CONTROL") else 100)
    while time.monotonic() < end:  # The journals let go of whole files only
        answers.append(session("UPDATE ballast SET filler = (SELECT string_agg(md5(random()::text || id || n), '') FROM generate_series(1, 64) n)"))
        time.sleep(1)
    print("the updates:", {it: answers.count(it) for it in answers}, session.complaint, "a read:", session("SELECT count(*) FROM ballast"),
          "small writes:", [session("INSERT INTO orders VALUES (gen_random_uuid())") for _ in range(3)])
    print([(it["machine"], it["state"], len(it["ranges"])) for it in f.processes("storage")])
    print("the journals hold", [it["metrics"].get("journal_log_bytes") for it in f.processes("journal")], f.status()["problems"])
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
