"""S4: A deadlock of 65 transactions or more is never found. All of them wait for good, and keep their rows locked.

Each transaction updates its own row and then its neighbour's. Smaller rings are found, but slowly (K20): 5 s for 10 transactions,
19 s for 33. PostgreSQL finds any ring in a second.

Promise: D28 (a real deadlock ends one side with 40P01). No document states a largest size.

Cause: `LONGEST_CHAIN` in crates/commit/checker/src/lock_table.rs cuts the chain of waiters at 128, and `cycle_to_break`
(crates/commit/transaction/src/locks/waiting.rs) must see the whole cycle in it twice.

Seen 3 of 3. Control: it holds with ON_POSTGRES=1, and with CONTROL=1, where the ring has 64 members and is found after about 37 s.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from rig import *

MEMBERS, PATIENCE = 64 if os.environ.get("CONTROL") else 65, 90

with server(gateways=1) as s:
    Session(s.url).must("CREATE TABLE accounts (id int PRIMARY KEY, owner int)", f"INSERT INTO accounts SELECT generate_series(0, {MEMBERS})")
    ring = [Session(s.url) for _ in range(MEMBERS)]
    for number, session in enumerate(ring):
        session.must("BEGIN", f"UPDATE accounts SET owner = {number} WHERE id = {number}")
    began = time.monotonic()
    answers = [meanwhile(session, f"UPDATE accounts SET owner = {number} WHERE id = {(number + 1) % MEMBERS}")
               for number, session in enumerate(ring)]
    while not any(answer.done() and answer.result() == "40P01" for answer in answers):
        if time.monotonic() - began > PATIENCE:
            raise Bug(f"after {PATIENCE} s nobody has got 40P01, and {sum(not answer.done() for answer in answers)} of {MEMBERS} still wait")
        time.sleep(0.1)
    print(f"the deadlock was found after {time.monotonic() - began:.1f} s")
