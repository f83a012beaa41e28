"""S5: A checker whose machine's network link is saturated is not replaced, so commits at all other gateways nearly stop, with gaps of over a second.

Promises: D8 ("one machine that is slow … is gone around"). No answer is wrong. `check links --seed 77104` had gaps of 1.01 and 1.62 s in this fault.

One machine with a checker, a router and a store can send only 20 Mbit/s, through a queue of 60 ms, while other clients read and write rows
of 80 KB. Writers of small rows at other machines fall from about 90 commits a second to about 5. A spare checker is idle all the while.

Cause, by reading and by the seats: sequencer/src/paths.rs blames a checker only if pings take 150 ms, on a connection that carries nothing else.
Those pass the short queue in time. The gateways' requests share the one connection between two switches with the rows, and wait far longer.
With a queue of 200 ms the pings did lapse: in 4 of 8 rounds the checker was without its seat, and no gap in those passed half a second.

It showed within two rounds in 3 runs of 3, and 0.4.0 has it too.
With CONTROL=1 the same fault hits the twin of that machine, whose checker has no seat.
"""
# Slow set: takes long, judges a time, depends on a race.
from rig import *
from _namespaces import *

GATEWAYS = ["gateway = 1, journal = 1, sequencer = 1, router = 1, storage = 1"] * 2 + ["gateway = 1, journal = 1, sequencer = 1, storage = 2"]
TWINS = ["checker = 1, journal = 3, router = 1, storage = 1"] * 2
ROUNDS = 8

with fleet(*GATEWAYS, *TWINS) as f:
    sessions = [Session(url) for url in f.urls[:3]]
    sessions[0].must("CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t SELECT generate_series(0, 23), 0",
                     "CREATE TABLE letters (id int PRIMARY KEY, body text)", "INSERT INTO letters SELECT generate_series(0, 599), ''")

    def load(number):
        session = Session(f.urls[number % 3])
        while not is_over:
            session("UPDATE letters SET body = %s WHERE id = %s", (os.urandom(40_000).hex(), number * 50 + random.randrange(50)))
            session("SELECT body FROM letters WHERE id = %s", (random.randrange(600),))
            time.sleep(0.03)

    def gap_within(seconds):
        probes = [meanwhile(longest_gap, session, f"UPDATE t SET n = n + 1 WHERE id BETWEEN {8 * n} AND {8 * n + 7}", seconds) for n, session in enumerate(sessions)]
        return max(probe.result()[0] for probe in probes), min(probe.result()[1] for probe in probes)

    is_over = False
    for number in range(12):
        meanwhile(load, number)
    assert gap_within(2)[0] < 0.5, "this machine is too busy"
    for turn in range(1, ROUNDS + 1):
        checkers = sorted(f.processes("checker"), key=lambda it: it["metrics"].get("checker_seats", 0))
        host = checkers[0 if os.environ.get("CONTROL") else -1]["machine"]
        shell(f"tc -n {host} qdisc add dev wire root tbf rate 20mbit burst 64kb latency 60ms")
        gap, commits = gap_within(6)
        shell(f"tc -n {host} qdisc del dev wire root")
        print(f"round {turn}: the longest gap was {gap:.2f} s, and the slowest gateway made {commits} commits")
        if gap >= 1:
            raise Bug(f"another machine's gateway committed nothing for {gap:.2f} s, in round {turn}")
        time.sleep(2)
    is_over = True
