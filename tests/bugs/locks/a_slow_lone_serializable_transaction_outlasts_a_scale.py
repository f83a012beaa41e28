"""S5: A serializable transaction that is sent as one query, and has no rival, gets 40001, "snapshot too old", if it takes over 5 s and `scale` changes the checkers meanwhile (K31).

Promise: D11 (what runs alone sees no error from `scale`), and D36. The caveat of D11 admits it.
Cause: a new checker knows only the last second of keys that were not locked, and the gateway runs a transaction again only if it has taken 5 s at most.
Seen in 3 of 3 runs, and 0.4.0 has it too. It holds with CONTROL=1, which leaves `scale` out.
"""
# Slow set: takes long.
from rig import *

with cluster(gateways=1, journals=1, checkers=1) as c:
    session = Session(c.url)
    session.must("CREATE TABLE stock (id int PRIMARY KEY, n int)", "INSERT INTO stock SELECT generate_series(1, 200), 1")
    answer = session.waiting("""BEGIN ISOLATION LEVEL SERIALIZABLE; UPDATE stock SET n = (SELECT sum(n) FROM stock) WHERE id = 1;
                                SELECT pg_sleep(12); COMMIT""", 3)
    if not os.environ.get("CONTROL"):
        c.do("scale", "--checkers=3").check_returncode()
    expect(answer.result(90), -1, what=f"the transaction ({session.complaint})")
