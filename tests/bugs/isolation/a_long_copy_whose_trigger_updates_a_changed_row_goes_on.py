"""S5: A `COPY FROM` that has read over 16 MiB, or an eighth of its memory, gets 40001 if its trigger updates a row that has changed since the snapshot. No row is wrong.

Promises: D224, D297.
Cause: the statement has to start again, and no more of its data is kept for that.
0.4.0 has it too, at any length. It holds with ON_POSTGRES=1.
"""
import hashlib

from rig import *


def copy_of(rows, has_rival=True):
    """A row has 10 KB. The rival comes before the last, whose trigger then needs the same summary."""
    bodies = [f"{id:010}" * 1000 for id in range(rows)]
    a.must("TRUNCATE orders", "UPDATE summary SET notes = ''")
    try:
        with a.connection.cursor().copy("COPY orders FROM STDIN") as copy:
            for id, body in enumerate(bodies):
                copy.write(f"{id}\t{body}\n")
            if has_rival:
                b.must("UPDATE summary SET notes = notes || 'rival '")
            copy.write("-1\t\n")
    except psycopg.Error as error:
        answer = error.sqlstate
    else:
        answer = b.rows("SELECT count(*), md5(string_agg(body, '' ORDER BY id)), (SELECT notes FROM summary) FROM orders")
    return answer, [(rows + 1, hashlib.md5("".join(bodies).encode()).hexdigest(), "rival " * has_rival + "copy")]


with server() as s:
    a, b = Session(s.url), Session(s.url)
    a.must("CREATE TABLE orders (id int PRIMARY KEY, body text)", "CREATE TABLE summary (id int PRIMARY KEY, notes text)", "INSERT INTO summary VALUES (1, '')",
           "CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN UPDATE summary SET notes = notes || 'copy' WHERE id = -NEW.id; RETURN NEW; END$$",
           "CREATE TRIGGER note BEFORE INSERT ON orders FOR EACH ROW WHEN (NEW.id <= 0) EXECUTE FUNCTION note()")
    cases = [("1 MB", *copy_of(100)), ("20 MB", *copy_of(2000)), ("36 MB", *copy_of(3600))]
    a.must("SET temp_file_limit = '1MB'")
    expect_all(*cases, ("no room for the data, and no need of it", *copy_of(2000, has_rival=False)))
