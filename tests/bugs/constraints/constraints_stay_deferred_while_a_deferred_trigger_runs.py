"""S5: inside a deferred trigger, every deferred constraint is checked after each statement, so a commit fails although it would break none.

The trigger cannot add a child before its parent, swap two places, or write the two legs of a posting that another deferred trigger balances.
Promises: D31 ("refuse nobody wrongly"), D274, D273 and D50. One session, no fault.
Cause: `check_deferred` (crates/sql/executor/src/write/deferred.rs) makes all constraints immediate before it fires the triggers. In PostgreSQL the modes
stay, and what a trigger puts off is checked in a further round.
Seen in 3 of 3 runs. Control: it holds with CONTROL=1, where the trigger is not deferred, and on PostgreSQL.
"""
# Expected to fail until its bug is fixed.
from rig import *

timing = "" if os.environ.get("CONTROL") else "INITIALLY DEFERRED"
with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE orders (id int PRIMARY KEY)", "CREATE TABLE tickets (of_order int REFERENCES orders INITIALLY DEFERRED)",
           "CREATE TABLE queue (fan int PRIMARY KEY, place int UNIQUE INITIALLY DEFERRED)", "INSERT INTO queue VALUES (1, 1), (2, 2)",
           "CREATE TABLE postings (amount int)", "CREATE TABLE requests (steps text[])",
           "CREATE FUNCTION balance() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN ASSERT (SELECT sum(amount) FROM postings) = 0; RETURN NULL; END $$",
           "CREATE CONSTRAINT TRIGGER balance AFTER INSERT ON postings INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION balance()",
           "CREATE FUNCTION serve() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE new.steps[1]; EXECUTE new.steps[2]; RETURN NULL; END $$",
           f"CREATE CONSTRAINT TRIGGER serve AFTER INSERT ON requests {timing} FOR EACH ROW EXECUTE FUNCTION serve()")

    def request(*steps):
        return a("INSERT INTO requests VALUES (%s)", [list(steps)])

    expect_all(
        ("a child, and then its parent", request("INSERT INTO tickets VALUES (1)", "INSERT INTO orders VALUES (1)"), 1),
        ("a swap", request("UPDATE queue SET place = 2 WHERE fan = 1", "UPDATE queue SET place = 1 WHERE fan = 2"), 1),
        ("two legs", request("INSERT INTO postings VALUES (5)", "INSERT INTO postings VALUES (-5)"), 1),
    )
