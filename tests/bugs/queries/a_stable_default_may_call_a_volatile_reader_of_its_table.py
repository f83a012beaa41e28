"""S5: An INSERT of two rows is refused with 0A000 if a default is a stable function that calls a volatile one, which reads the table. So is a COPY under such a stable trigger.

Promise: docs/routines.md refuses only a volatile function that is reached "through a view or computed text". These are called by name. Nothing is lost.
0.4.0 does not have the bug: it gives PostgreSQL's answer to all of these. It came with a63ecfa0.
Cause, by reading: `write_early_for` (executor/src/routine/nesting.rs) refuses unless the statement is interleaved and has a past.
`is_watched` (planner/src/bind.rs) needs `calls_stable`, which a default's own binder does not hand back. The cause for COPY was not traced.
Seen every time. Control: it holds with ON_POSTGRES=1, and if the statement names the function itself (the first case).
"""
import psycopg
from rig import Session, expect_all, server


def by_copy():
    try:
        with a.connection.cursor().copy("COPY seats (id) FROM STDIN") as copy:
            copy.write("7\n8\n")
    except psycopg.Error as error:
        return error.sqlstate
    return a("SELECT count(*) FROM seats WHERE id > 6 AND price = 50")


with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE seats (id int PRIMARY KEY, price int)", "INSERT INTO seats VALUES (0, 50)",
           "CREATE FUNCTION first_price() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT price FROM seats WHERE id = 0); END'",
           "CREATE FUNCTION usual() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN first_price(); END'",
           "CREATE FUNCTION fill() RETURNS trigger STABLE LANGUAGE plpgsql AS 'BEGIN NEW.price = first_price(); RETURN NEW; END'",
           "ALTER TABLE seats ALTER price SET DEFAULT usual()")
    cases = [("a call in the statement", a("INSERT INTO seats VALUES (1, usual()), (2, usual())"), 2),
             ("a default, with VALUES", a("INSERT INTO seats VALUES (3), (4)"), 2),
             ("a default, with a query", a("INSERT INTO seats SELECT generate_series(5, 6)"), 2)]
    a.must("ALTER TABLE seats ALTER price DROP DEFAULT", "CREATE TRIGGER fill BEFORE INSERT ON seats FOR EACH ROW EXECUTE FUNCTION fill()")
    expect_all(*cases, ("a COPY under a trigger", by_copy(), 2))
