"""S5: A `COPY FROM` gets 40001, "the statement must be run again", if its trigger updates a row that has changed since the snapshot, though it has read nothing.

An `INSERT` of the same row moves its snapshot and goes on. docs/isolation.md excepts `COPY FROM` only from the gateway's retries. No row is wrong.

Promises: D224, D297.
Cause, by reading: a routine's wait asks for the whole statement to start again, which a `COPY` cannot. The message seems meant for no client.
Seen 3 of 3, and 0.4.0 has it too. Control: it holds with ON_POSTGRES=1, and for an `INSERT` (the first case).
"""
from rig import *


def by_copy():
    try:
        with a.connection.cursor().copy("COPY orders FROM STDIN") as copy:
            copy.write("2\n")
    except psycopg.Error as error:
        return error.sqlstate
    return 1


def after_a_rival(write):
    a.must("BEGIN", "SELECT 1")
    b.must("INSERT INTO orders VALUES (1)")
    answer = write()
    a.must("COMMIT")
    return answer


with server() as s:
    a, b = Session(s.urls[0]), Session(s.urls[1])
    a.must("CREATE TABLE orders (id int)", "CREATE TABLE summary (id int PRIMARY KEY, ids text)", "INSERT INTO summary VALUES (1, '')",
           "CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE summary SET ids = ids || NEW.id WHERE id = 1; RETURN NULL; END'",
           "CREATE TRIGGER note AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION note()")
    expect_all(("an INSERT", after_a_rival(lambda: a("INSERT INTO orders VALUES (2)")), 1), ("a COPY", after_a_rival(by_copy), 1))
