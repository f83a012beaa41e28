"""S2: a row of a cold table that is fetched before its transaction has a snapshot could be older than a commit that has been acknowledged.

A guard, which has never been seen to fail. Each client's checkouts mostly have new keys. Now and then another gateway has just inserted, changed or
deleted that key, or emptied its table. Checkers and stores are killed and paused meanwhile, and placement moves the tables to the hot machines.

Promises: B5, D31.
"""
# Slow set: takes long, depends on a race.
import itertools
from collections import Counter

from _machines import *
from _pipelines import message
from _tickets import SEED, Line, Request

CLIENTS, SECONDS = 8, int(os.environ.get("SECONDS_OF_LOAD", 20))
SEAT = "UPDATE seats SET holder = $1 WHERE id = $6 RETURNING id"
# What the other gateway does, and the row's value after that.
BEFORE = {(): None, ("INSERT INTO {} VALUES ($2, 5)",): "5", ("INSERT INTO {} VALUES ($2, 5)", "UPDATE {} SET n = n + 1 WHERE id = $2"): "6",
          ("INSERT INTO {} VALUES ($2, 5)", "DELETE FROM {} WHERE id = $2"): None, ("INSERT INTO {} VALUES ($2, 5)", "TRUNCATE {}"): None}
ENDINGS = ["SELECT n FROM {} WHERE id = $2", "INSERT INTO {} VALUES ($2, 1)", "INSERT INTO {} AS o VALUES ($2, 1) ON CONFLICT (id) DO UPDATE SET n = -o.n RETURNING n"]


def checkout(line, texts, values, is_whole):
    """Its last answer, or its error."""
    for part in [texts] if is_whole else [["BEGIN", texts[0]], [texts[1]]]:
        line.send(request := Request("ledgerline", part, values), "pipeline")
        if request.error:
            return request.error
    if not is_whole:
        line.ask(message(b"P", b"\0COMMIT\0\0\0"), message(b"B", bytes(8)), message(b"E", bytes(5)))
    return request.answers[-1][1]


def client(index, end):
    dice, table, ending = random.Random(f"{SEED} {index}"), f"orders{index}", index % len(ENDINGS)
    line, other = (Line(f[number].url, "ledgerline") for number in [(0, 3), (3, 0)][index % 2])
    for number in itertools.takewhile(lambda _: time.monotonic() < end, itertools.count()):
        values, [before] = [number, dice.getrandbits(60), 0, 0, 0, index], dice.choices(list(BEFORE), [300, 6, 6, 6, 0.3])
        steps = [Request("ledgerline", [text.format(table)], values) for text in before]
        if any(other.send(step, "pipeline") or step.error for step in steps):
            continue
        n, got = BEFORE[before], checkout(line, [SEAT, ENDINGS[ending].format(table)], values, index < CLIENTS // 2)
        wanted = [[[n]] if n else [], "23505" if n else [], [[f"-{n}" if n else "1"]]][ending]
        expect(got, wanted, "40001", "40003", what=f"{ENDINGS[ending]} after {before}")
        outcomes["failed" if got in ("40001", "40003") else "after a write" if before else "new"] += 1


print("SEED", SEED)
dice, outcomes = random.Random(SEED), Counter()
with scratch() as folder:
    f = Fleet(folder, (*THREE, "gateway = 1", *["storage = 1"] * 3), ["--gateway-threads=1", "--gateway-cache=0"])
    f.file.write_text(f.file.read_text().replace("run = { storage = 1 }", 'tier = "cold", run = { storage = 1 }'))
    try:
        f.create()
        assert f.healthy(30)
        Session(f[0].url).must(f"CREATE TABLE seats (id int PRIMARY KEY, holder bigint); INSERT INTO seats SELECT generate_series(0, {CLIENTS})",
                               *(f"CREATE TABLE orders{index} (id bigint PRIMARY KEY, n int)" for index in range(CLIENTS)))
        clients = [meanwhile(client, index, time.monotonic() + SECONDS) for index in range(CLIENTS)]
        while not any(job.done() for job in clients):
            time.sleep(1.5)
            pid = dice.choice(f.processes(dice.choice(["checker", "checker", "storage", "router"])))["pid"]
            if pid:
                send(dice.choice([signal.SIGKILL, signal.SIGSTOP, signal.SIGSTOP]), pid)
                time.sleep(dice.uniform(0.05, 0.5))
                send(signal.SIGCONT, pid)
        for job in clients:
            job.result(30)
        counts = {name: sum(it["metrics"].get(f"gateway_far_rows_{name}_total", 0) for it in f.processes("gateway")) for name in ("used", "wasted")}
        print(dict(outcomes) | counts)
        assert counts["used"], "no row was fetched early"
    finally:
        for machine in f.machines:
            machine.kill()
