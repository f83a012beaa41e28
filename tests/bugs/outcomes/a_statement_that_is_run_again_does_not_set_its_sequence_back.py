"""S2: a statement or a script that is silently run again repeats its setval, which rewinds the sequence, so nextval gives a number twice.

docs/promises.md: "a sequence never repeats". docs/isolation.md: the gateway retries only where the client cannot tell.
Cause: setval commits aside at once (crates/sql/executor/src/execute/sequence.rs), and nothing notes that. A session's advisory lock does stop
retries (`have_changed`, in `make_way`), and reruns heed neither. Creating a replication slot is repeated in the same way, and then fails with 42710.
Fix: remember the effects of a run that cannot be undone, and skip them in the next, or report the conflict.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _sessions import *

with server() as s:
    a, b, c = sessions(s, 3)
    a.must("CREATE SEQUENCE invoices", "CREATE TABLE years (id int PRIMARY KEY, year int)", "INSERT INTO years VALUES (1, 2026)")
    b.must("BEGIN", "UPDATE years SET year = 2027")
    rolled_over = a.waiting("DO $$ BEGIN PERFORM setval('invoices', 1000); UPDATE years SET year = 2028 WHERE id = 1; END $$")
    first = c("SELECT nextval('invoices')")
    b.must("COMMIT")
    rolled_over.result(10)
    if c("SELECT nextval('invoices')") == first:
        raise Bug(f"nextval gave {first} twice, after one setval")
