"""S1: a store that is rebuilt from its peers' files could keep a row that was changed or deleted meanwhile, and pass it on to the next.

A guard, which has never been seen to fail. Every replica loses its disk twice, beside writers, loads and an old snapshot, and it or a peer
is killed or paused while it copies. SEED chooses the writes and the faults.

Promises: B2, B7, D3.
"""
# Slow set: takes long, depends on a race.
from _machines import *

SEED, ROWS, WRITERS = int(os.environ.get("SEED", random.SystemRandom().randrange(10**6))), 60_000, 4
FILLER = "(SELECT string_agg(md5(id || '.' || n), '') FROM generate_series(1, 24) n)"
LOAD = f"SELECT id, 0 AS v, {FILLER} AS filler FROM generate_series(0, {ROWS - 1}) id"


def insist(session, text):
    """For a statement that may be repeated."""
    while (answer := session(text)) in ("40001", "40003"):
        time.sleep(0.05)
    assert not isinstance(answer, str), session.complaint


def write(index):
    """Each writer has its own rows."""
    dice, session, v = random.Random(f"{SEED} {index}"), Session(f[3].url), 0
    while not is_over:
        v, first = v + 1, dice.randrange(index, ROWS - 100, WRITERS)
        ids = range(first, first + dice.choice([1, 1, 5, 20]) * WRITERS, WRITERS)
        if dice.random() < 0.4:
            insist(session, f"DELETE FROM crates WHERE id = ANY(ARRAY{list(ids)})")
            for id in ids:
                model.pop(id, None)
        else:
            insist(session, f"INSERT INTO crates SELECT id, {v}, {FILLER} FROM unnest(ARRAY{list(ids)}) id ON CONFLICT (id) DO UPDATE SET v = {v}")
            model.update(dict.fromkeys(ids, v))
        time.sleep(0.02)


def reload():
    session = Session(f[3].url)
    session.must("SET statement_priority = foreground")  # or it would take minutes
    insist(session, "DROP TABLE IF EXISTS spare")
    insist(session, f"CREATE TABLE IF NOT EXISTS spare AS {LOAD}")


def store_of(machine):
    return next(it for it in f.processes("storage") if it["machine"] == machine.host)


print("SEED", SEED)
dice, model, is_over, borrowed = random.Random(SEED), dict.fromkeys(range(ROWS), 0), False, []
with fleet(*THREE, "gateway = 1", tuning=["--copy-rate=30", "--range-size=48"]) as f:
    admin, old = Session(f[3].url), Session(f[3].url)
    admin.must(f"CREATE TABLE crates (id int PRIMARY KEY, v int, filler text); CREATE INDEX ON crates (v); INSERT INTO crates {LOAD}")
    reload()
    old.must("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM crates")
    writers = [meanwhile(write, index) for index in range(WRITERS)]
    for machine in dice.sample(f.machines[:3], 3) + dice.sample(f.machines[:3], 3):
        loading = meanwhile(reload if dice.random() < 0.3 else int)
        time.sleep(dice.uniform(1, 4))
        folder, pids = machine.folder / f"storage-{store_of(machine)['node']}", [it["pid"] for it in f.processes("storage") if it["machine"] != machine.host]
        machine.kill()
        shutil.rmtree(folder)
        machine.start()
        time.sleep(dice.uniform(0.5, 3))
        if (fault := dice.choice(["none", "borrower", "lender", "pause"])) == "borrower":
            machine.kill()
            machine.start()
        elif fault != "none":
            send(signal.SIGKILL if fault == "lender" else signal.SIGSTOP, pid := dice.choice(pids))
            time.sleep(1)
            send(signal.SIGCONT, pid)
        loading.result(120)
        assert f.healthy(), f.status()["problems"]
        borrowed.append(store_of(machine)["metrics"].get("storage_borrowed_bytes_total", 0) >> 20)
        expect(old.rows("SELECT count(*), max(v) FROM crates"), [(ROWS, 0)], "40001", "25P02", what="the old snapshot")
    is_over = True
    for writer in writers:
        writer.result(30)
    print({"megabytes borrowed": borrowed, "rows": len(model)})
    verified = f[0].do("verify")
    expect(verified.returncode, 0, what=f"verify, which says {verified.stdout[-300:]}")
    admin.must("SET ledgerline.patient_reads = on")
    for query in f"SELECT id, v FROM crates WHERE filler = {FILLER}", "SELECT id, v FROM crates WHERE v = 0 UNION ALL SELECT id, v FROM crates WHERE v > 0":
        expect(sorted(set(admin.rows(query)) ^ set(model.items()))[:10], [], what=f"the rows in which {query} differs from what was written")
    expect(admin(f"SELECT count(*) FROM spare WHERE filler = {FILLER}"), ROWS, what="the rows of the last load")
