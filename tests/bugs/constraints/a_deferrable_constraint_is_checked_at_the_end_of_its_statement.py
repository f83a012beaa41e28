"""S5: a DEFERRABLE constraint that is not deferred refuses a swap in the middle of its statement, if a trigger reads the table or the swap has a WITH.

The statement leaves no duplicate, and PostgreSQL runs it. That is what such a constraint is for.
Promises: D31 and D170 ("refuse nobody wrongly"), D247 and D50. One session, no fault.
Cause: `apply::write` (crates/sql/executor/src/write/apply.rs) enforces exclusions for each part that it is given, also by `write_early`
(routine/nesting.rs) and `write_in_order` (write/with_writes.rs). Only foreign keys wait for the statement's end.
Seen in 3 of 3 runs. Control: the plain swaps hold; all hold on PostgreSQL.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE FUNCTION look() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM count(*) FROM queue; RETURN new; END $$")

    def places_after(rule, *statements):
        a.must("DROP TABLE IF EXISTS queue", f"CREATE TABLE queue (fan int PRIMARY KEY, place int, {rule} DEFERRABLE)",
               "INSERT INTO queue VALUES (1, 1), (2, 2)", *statements[:-1])
        done = a(statements[-1])
        return done if isinstance(done, str) else a("SELECT array_agg(place ORDER BY fan) FROM queue")

    swap = "UPDATE queue SET place = 3 - place"
    ways = {"a plain swap": [swap],
            "under a trigger": ["CREATE TRIGGER look BEFORE UPDATE ON queue FOR EACH ROW EXECUTE FUNCTION look()", swap],
            "by a WITH": ["WITH first AS (UPDATE queue SET place = 2 WHERE fan = 1) UPDATE queue SET place = 1 WHERE fan = 2"]}
    expect_all(*((f"{rule}, {way}", places_after(rule, *statements), [2, 1], "0A000")
                 for rule in ("UNIQUE (place)", "EXCLUDE (place WITH =)") for way, statements in ways.items()))
