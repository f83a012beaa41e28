"""S5: a query with `setval(…, max(id))` gets 40001 for a conflict, although its retry sets the sequence forward, past every number that was drawn.

The first try went back from 2 to 1, and the second goes on to 50. This is new in ba769c07: 0.4.0 commits it.
Promise: isolation.md ("What the gateway retries for you"), none of whose three exceptions this is.
Cause: `check_discarded_runs` (crates/sql/context/src/context/rerun.rs) counts the first try's `Set` as not reached, since the second has another value.
Seen in 3 of 3 runs. It holds with ON_POSTGRES=1.
"""
from _sessions import *

with server() as s:
    a, rival = sessions(s, 2)
    a.must("CREATE TABLE orders (id serial PRIMARY KEY)", "INSERT INTO orders DEFAULT VALUES", "SELECT nextval('orders_id_seq')",
           "CREATE TABLE loads (id int PRIMARY KEY, state text)", "INSERT INTO loads VALUES (1, 'new')")
    rival.must("BEGIN", "UPDATE loads SET state = 'loaded'", "INSERT INTO orders VALUES (50)")
    answer = a.waiting("SELECT setval('orders_id_seq', max(id)) FROM orders; UPDATE loads SET state = 'done'")
    rival.must("COMMIT")
    expect(answer.result(20), 1)
