"""S5: A single UPDATE that has no rival fails with 40001, "snapshot too old", if it takes over 5 s and `scale` changes the checkers meanwhile (K31).

Promise: D11 (a statement that runs alone sees no error from `scale`), and D36. The caveat of D11 admits it.
Cause: a new checker knows only the last second of keys that were not locked, and the gateway runs a statement again only if it has taken 5 s at most.
Seen in 3 of 3 runs, and 0.4.0 has it too. It holds with CONTROL=1, which leaves `scale` out.
"""
# Slow set: takes long.
from rig import *

with cluster(gateways=1, journals=1, checkers=1) as c:
    session = Session(c.url)
    session.must("CREATE TABLE stock (id int PRIMARY KEY, code int UNIQUE)", "INSERT INTO stock SELECT g, g FROM generate_series(1, 200) g")
    answer = session.waiting("UPDATE stock SET code = code + 1000 WHERE (SELECT true FROM pg_sleep(12))", 3)
    if not os.environ.get("CONTROL"):
        c.do("scale", "--checkers=3").check_returncode()
    expect(answer.result(90), 200, what=f"the update ({session.complaint})")
