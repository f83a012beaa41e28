"""S5: while one machine's switch keeps pausing for about a quarter of a second, another machine's gateway may now and then commit nothing for one to three seconds. Under a second is promised.

Seen on 60753cf3. It breaks D6: for 1.13 s in the promise check (seed 948171783), and for 2.73 s here. The commits were late, and none was lost.
The cause has not been found. Each pause is about as long as the silence after which a switch is gone around (crates/base/runtime/src/silence.rs).
In the check, that machine's nodes gave up their switch twice within a second, and each such change loses the messages that are on their way.
"""
# Slow set: takes long, judges a time, depends on a race.
from concurrent.futures import ThreadPoolExecutor

from rig import *
from _machines import *

GATEWAYS = ["gateway = 1, journal = 1, sequencer = 1, storage = 1"] * 3
CHECKERS = ["checker = 1, journal = 1, router = 1, storage = 1"] * 2

with fleet(*GATEWAYS, *CHECKERS, "journal = 1") as f, ThreadPoolExecutor(3) as pool:
    sessions = [Session(machine.url) for machine in f.machines[:3]]
    sessions[0].must("CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t SELECT generate_series(0, 23), 0")
    for machine in f.machines[3:5] * 30:
        switch = machine.switch()
        probes = [pool.submit(longest_gap, session, f"UPDATE t SET n = n + 1 WHERE id / 8 = {number}", 4.5) for number, session in enumerate(sessions)]
        while not all(probe.done() for probe in probes):
            send(signal.SIGSTOP, switch)
            time.sleep(random.uniform(0.2, 0.3))
            send(signal.SIGCONT, switch)
            time.sleep(random.uniform(0.02, 0.05))
        gap = max(probe.result()[0] for probe in probes)
        if gap >= 1:
            raise Bug(f"no commit for {gap:.2f} s while another machine's switch kept pausing; under 1 s is promised")
