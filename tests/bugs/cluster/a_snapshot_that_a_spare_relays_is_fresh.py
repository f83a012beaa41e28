"""S2: a gateway that only reads, and gets its snapshots by way of a spare of the sequencer, could be given one that is older than an earlier answer.

A guard, which has never been seen to fail. The last gateways of eleven read a counter that the first raises, while replicas of the sequencer, spares
and routers are killed and paused. No read may show less than a commit or a read that had ended before it began.

Promises: B5.
"""
# Slow set: takes long, depends on a race.
from _machines import *

SEED, SECONDS = int(os.environ.get("SEED", random.SystemRandom().randrange(10**6))), 30


def repeat(machine, text):
    session, count = Session(machine.url), 0
    while time.monotonic() < end:
        floor = max(list(seen.values()))
        if isinstance(n := session(text), int):
            expect(n >= floor, True, what=f"whether {machine.host} has read {floor} or more, and not {n}")
            seen[threading.get_ident()], count = n, count + 1
        time.sleep(0.002)
    return count


print("SEED", SEED)
dice, faults = random.Random(SEED), 0
with fleet(*THREE, *["sequencer = 1"] * 2, *["gateway = 1"] * 10, tuning=["--gateway-threads=1"]) as f:
    Session(f[0].url).must("CREATE TABLE counter (id int PRIMARY KEY, n int); INSERT INTO counter VALUES (1, 0)")
    seen, end = {0: 0}, time.monotonic() + SECONDS
    jobs = [meanwhile(repeat, f[0], "UPDATE counter SET n = n + 1 WHERE id = 1 RETURNING n")]
    jobs += [meanwhile(repeat, machine, "SELECT n FROM counter WHERE id = 1") for machine in f.machines[-3:] * 2]
    while time.monotonic() < end:
        pid = dice.choice([it["pid"] for it in f.processes(dice.choice(["sequencer", "sequencer", "router"])) if it["pid"]])
        send(dice.choice([signal.SIGKILL, signal.SIGSTOP, signal.SIGSTOP]), pid)
        time.sleep(dice.uniform(0.05, 0.8))
        send(signal.SIGCONT, pid)
        faults += 1
        assert f.healthy()
    counts = [job.result(30) for job in jobs]
    print({"commits": counts[0], "reads": sum(counts[1:]), "faults": faults})
