"""S1: a function that begins with SET CONSTRAINTS … DEFERRED is called for two partitions in one statement, and the first call's duplicate is committed.

Promise: D187. Also, a table whose deferred trigger is pending can be dropped after SET CONSTRAINTS, and the trigger then never judges the transaction.
Cause: `check_obligations` (crates/sql/executor/src/write/foreign.rs) forgets all `pending_checks` but those of foreign keys.
Seen in 3 of 3 runs. Control: with the calls in the other order the duplicate is refused; all cases hold on PostgreSQL.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE queue (event int, fan int, place int, CONSTRAINT one_each UNIQUE (event, place) DEFERRABLE) PARTITION BY LIST (event)",
           "CREATE TABLE queue_1 PARTITION OF queue FOR VALUES IN (1)", "CREATE TABLE queue_2 PARTITION OF queue FOR VALUES IN (2)",
           "INSERT INTO queue VALUES (1, 1, 1), (1, 2, 2), (2, 3, 1)",
           """CREATE FUNCTION put(who int, there int) RETURNS int LANGUAGE plpgsql AS $$
              BEGIN SET CONSTRAINTS one_each DEFERRED; UPDATE queue SET place = there WHERE fan = who; RETURN 0; END $$""",
           "CREATE TABLE postings (amount int)",
           "CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'unbalanced'; END $$",
           "CREATE CONSTRAINT TRIGGER balanced AFTER INSERT ON postings INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION refuse()")
    expect_all(
        ("the duplicate is made last", a("SELECT put(3, 9) + put(2, 1)"), "23505"),
        ("the duplicate is made first", a("SELECT put(2, 1) + put(3, 9)"), "23505"),
        ("fans in the first place", a("SELECT count(*) FROM queue WHERE (event, place) = (1, 1)"), 1),
        ("dropping a table under its trigger", a("INSERT INTO postings VALUES (1); SET CONSTRAINTS ALL DEFERRED; DROP TABLE postings"), "55006", "P0001"),
    )
