"""S5: A COPY into a partitioned table is refused with 0A000 if a default is a stable function that calls a volatile one, which reads the table.

It came with a63ecfa0, and has the cause of `a_stable_default_may_call_a_volatile_reader_of_its_table.py`. It holds with ON_POSTGRES=1.
"""
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE seats (id int PRIMARY KEY, price int) PARTITION BY LIST (id)", "CREATE TABLE others PARTITION OF seats DEFAULT", "INSERT INTO seats VALUES (0, 50)",
           "CREATE FUNCTION first_price() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT price FROM seats WHERE id = 0); END'",
           "CREATE FUNCTION usual() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN first_price() + (SELECT count(*) FROM seats); END'",
           "ALTER TABLE seats ALTER price SET DEFAULT usual()")
    with contextlib.suppress(psycopg.Error), a.connection.cursor().copy("COPY seats (id) FROM STDIN") as copy:
        copy.write("1\n2\n3\n")
    expect(a("SELECT count(*) FROM seats WHERE price = 51"), 3, what="the rows that were copied")
