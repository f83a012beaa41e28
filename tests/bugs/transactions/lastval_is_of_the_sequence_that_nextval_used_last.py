"""S2: after `setval` of another sequence, `lastval()` gives that sequence's value and not the id that was just drawn, so a line is filed under the wrong order.

In PostgreSQL only `nextval` decides which sequence `lastval` speaks of. One session is enough, with no rival and no fault.
Promise: D50.
Cause: `call` (crates/sql/context/src/sequence.rs) has `setval` use `remember`, which moves its sequence to the end of `sequence_values`.
`lastval` takes the last entry there.
Seen in 3 of 3 runs. It holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    client, fresh = Session(s.url), Session(s.url)
    client.must("CREATE SEQUENCE receipts", "CREATE TABLE orders (id serial PRIMARY KEY, receipt int)", "CREATE TABLE lines (of_order int REFERENCES orders)",
                "INSERT INTO orders (receipt) SELECT 1 FROM generate_series(1, 10)",
                """CREATE FUNCTION keep_up() RETURNS trigger LANGUAGE plpgsql AS $$
                   BEGIN PERFORM setval('receipts', NEW.receipt); RETURN NULL; END $$""",
                "CREATE TRIGGER keep_up AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION keep_up()")
    order = client("INSERT INTO orders (receipt) VALUES (7) RETURNING id")
    filed = client("INSERT INTO lines VALUES (lastval()) RETURNING of_order")
    drawn = client("SELECT nextval('orders_id_seq')")
    for session in client, fresh:
        session.must("SELECT setval('receipts', 500)")
    expect_all(("the order of the new line", filed, order),
               ("lastval after nextval of one sequence and setval of another", client("SELECT lastval()"), drawn),
               ("lastval in a session that has never called nextval", fresh("SELECT lastval()"), "55000"))
