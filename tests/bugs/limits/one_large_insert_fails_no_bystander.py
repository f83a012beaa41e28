"""S5: with no fault, one user's ordinary INSERT ... SELECT stops commits at every gateway for seconds, and fails others' reads of an unrelated row with 40001.

docs/limits.md is called "One client cannot hurt the others". journal/heavy-neighbours.md and large-write-sets.md admit this under "Still missed".
A write of under 200 MiB into a table that others can see is one entry, and checkers and storage (crates/commit/storage) apply an epoch whole. A checker may lose its seat over it, and all locks with it.
Fix: apply a large epoch over many turns, and answer meanwhile for the keys that it leaves alone. Or stage much smaller writes, or refuse them.
It depends on the machine's speed, so the same probes run alone first.
"""
# Slow set: takes long, judges a time, takes gigabytes.
from rig import *


def probe(text):
    session, slowest, errors = Session(c.urls[1]), 0, set()
    while not is_over:
        began = time.monotonic()
        answer = session(text)
        slowest = max(slowest, time.monotonic() - began)
        errors |= {answer} if isinstance(answer, str) else set()
        time.sleep(0.02)
    return [f"an error {code}" for code in errors] + [f"a wait of {slowest:.1f} s"] * (slowest > 2)


def suffered_beside(job):
    global is_over
    is_over = False
    probes = [meanwhile(probe, text) for text in ("SELECT n FROM small WHERE id = 1", "UPDATE small SET n = n + 1 WHERE id = 1")]
    job()
    time.sleep(3)
    is_over = True
    return [harm for it in probes for harm in it.result(60)]


with cluster() as c:
    Session(c.url).must("CREATE TABLE small (id int PRIMARY KEY, n int); INSERT INTO small VALUES (1, 0)", "CREATE USER guest; GRANT ALL ON SCHEMA public TO guest")
    guest = Session(c.url, user="guest")
    guest.must("CREATE TABLE big (k int, id int, PRIMARY KEY (k, id)); INSERT INTO big VALUES (0, 0)")
    assert not suffered_beside(lambda: time.sleep(3)), "the machine is too busy"
    expect(suffered_beside(lambda: guest("INSERT INTO big SELECT 1, n FROM generate_series(1, 1500000) n")), [], what="what bystanders suffered")
