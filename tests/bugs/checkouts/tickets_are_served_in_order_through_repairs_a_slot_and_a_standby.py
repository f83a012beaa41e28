"""S1: whole transactions on a hot row could be lost or answered wrongly while stores are repaired, the cluster is scaled, or a slot or a backup begins.

A guard, which has never been seen to fail. SEED chooses the transactions and the order of the events.
The first half has no slot, so that transactions can share their commits. The second must send each by itself, to a consumer and to a standby.

Promises: B2, B4, B5, D75, D418.
"""
# Slow set: takes long, depends on a race.
from _machines import *
from _standby import Pair
from _stream import Stream
from _tickets import SEED, tables, tickets

BALLAST = "SELECT count(*), sum(hashtext(id || filler)) FROM ballast"


def insist(text):
    for _ in range(20):
        with contextlib.suppress(psycopg.OperationalError):
            if (session := Session(f[0].url))(text) not in ("40001", "40003", "connection lost"):
                return expect(session.complaint, "", what=text)
    raise RuntimeError(f"{text} keeps failing")


def kill(role):
    send(signal.SIGKILL, dice.choice(f.processes(role))["pid"])


def pause(role):
    pid = dice.choice(f.processes(role))["pid"]
    send(signal.SIGSTOP, pid)
    time.sleep(dice.uniform(0.2, 1))
    send(signal.SIGCONT, pid)


def lose_a_store():
    store = dice.choice(f.processes("storage"))
    machine = f.machine_of(store)
    machine.kill()
    shutil.rmtree(machine.folder / f"storage-{store['node']}")
    machine.start()


def scale():
    f[3].roles = "gateway = 1" if "storage" in f[3].roles else "gateway = 1, checker = 1, storage = 1"
    f.write_file()
    f[0].do("scale", "--file", f.file).check_returncode()


def happen(*events):
    for event, *arguments in dice.sample(events, len(events)):
        time.sleep(1)
        event(*arguments)
        time.sleep(0.5)
        assert f.healthy(), f.status()["problems"]
        for it in f.processes():
            counted.update({(it["pid"], name): value for name, value in it["metrics"].items() if any(word in name for word in ("grouped", "borrowed", "head_starts"))})


def published():
    """The tickets in each transaction that the slot has."""
    insist("CREATE TABLE the_end AS SELECT 1")
    stream, sent = Stream(f[0].url, "feed"), []
    while "the_end" not in (line := (stream.next(60)[1] or b"").decode()):
        if line.startswith("BEGIN"):
            sent.append([])
        elif line.startswith("table public.served"):
            sent[-1].append(int(line.split("ticket[integer]:")[1].split()[0]))
    return list(filter(None, sent))


dice, counted = random.Random(SEED), {}
with fleet(*THREE, "gateway = 1", tuning=["--gateway-threads=1"]) as f, Cluster(f.folder / "standby", gateways=1, journals=1, checkers=1) as standby:
    pair = Pair(f.folder, f[0], standby)
    insist("CREATE TABLE ballast AS SELECT id, (SELECT string_agg(md5(id || '.' || n), '') FROM generate_series(1, 32) n) AS filler FROM generate_series(1, 40000) id")
    ballast = Session(f[0].url).rows(BALLAST)
    try:
        with tickets([f[0].url, f[3].url]):
            happen((kill, "checker"), (pause, "gateway"), (pause, "journal"), (kill, "sequencer"), (lose_a_store,), (scale,),
                   (insist, "ALTER TABLE served ADD COLUMN IF NOT EXISTS remark text DEFAULT 'none'"), (insist, "CREATE INDEX IF NOT EXISTS by_who ON seats (who)"))
            happen((insist, "SELECT pg_create_logical_replication_slot('feed', 'test_decoding')"), (pair.start, "backup"))
            pair.start("restore")
            happen((pause, "checker"), (kill, "gateway"), (lose_a_store,), (scale,))
        print({name: sum(value for (_, it), value in counted.items() if it == name) for _, name in counted})
        found, sent = tables(Session(f[0].url)), published()
        [(last, _)] = found["turns"]
        expect(sent == [[ticket] for ticket in range(sent[0][0], last + 1)], True, what="whether the slot has each later ticket once, in order and by itself")
        expect(f[0].do("verify").returncode, 0, what="verify")
        pair.promote().check_returncode()
        expect(tables(Session(standby.url)) == found, True, what="whether the standby has the same rows")
        expect_all(*((f"the loaded rows at {url}", Session(url).rows(BALLAST), ballast) for url in (f[0].url, standby.url)))
    finally:
        pair.kill("backup")
        pair.kill("restore")
