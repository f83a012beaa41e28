"""S5: while a machine with a checker, a journal's leader and the sequencer's leader loses a fifth of its packets, another machine's gateway may on rare occasions commit nothing for over a second. Under a second is promised.

Seen on eaac8eb4. It breaks D8: for 1.53 s in the promise check (seed 567406040), and for just over a second here.
Each round strikes the machine of the sequencer's leader, which as a rule also leads a journal and has a seated checker. It has shown within 31 rounds, and is given 200.

Several causes have since been mended, and it is now much rarer: one round in 494, with 1.06 s. So a run may well hold by luck, and one of two did.
journal/bugs/a-leaders-machine-that-loses-packets-delays-commits.md says what was tried, and what is left.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long, judges a time, depends on a race.
from concurrent.futures import ThreadPoolExecutor

from rig import *
from _namespaces import *

GATEWAYS = ["gateway = 1, router = 1, storage = 2"] * 3
LEADERS = ["checker = 1, journal = 4, router = 1, sequencer = 1"] * 3

with fleet(*GATEWAYS, *LEADERS) as f, ThreadPoolExecutor(3) as pool:
    sessions = [Session(url) for url in f.urls[:3]]
    sessions[0].must("CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t SELECT generate_series(0, 23), 0")

    def gap_within(seconds):
        probes = [pool.submit(longest_gap, session, f"UPDATE t SET n = n + 1 WHERE id / 8 = {number}", seconds) for number, session in enumerate(sessions)]
        return max(probe.result()[0] for probe in probes)

    assert gap_within(2) < 0.5, "this machine is too busy"
    for attempt in range(1, 201):
        lossy = next(it["machine"] for it in f.processes("sequencer") if it["leader"])
        others = [host for host in f.hosts if host != lossy]
        f.drop([lossy], others, 20)
        f.drop(others, [lossy], 20)
        gap = gap_within(2)
        if gap >= 1:
            raise Bug(f"no commit for {gap:.2f} s in round {attempt}, while the machine of the sequencer's leader lost a fifth of its packets; under 1 s is promised")
        f.heal()
        time.sleep(1)
