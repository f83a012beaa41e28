"""S2: A foreign key whose parent's triggers are disabled stays off after `ALTER COLUMN … TYPE` to the column's own type, so a `DELETE` leaves orphans. PostgreSQL adds the key anew, and gives 23503.

Cause (read): `review_foreign_keys` does not add the key to `remade_keys` for a type that stays.
"""
from rig import *

with server(journals=1) as s:
    sql = Session(s.url)
    sql.must("CREATE TABLE shows (id int PRIMARY KEY) PARTITION BY RANGE (id)", "CREATE TABLE early PARTITION OF shows FOR VALUES FROM (0) TO (10)",
             "CREATE TABLE seats (id int PRIMARY KEY, show int REFERENCES shows)", "INSERT INTO shows VALUES (1)", "INSERT INTO seats VALUES (1, 1)",
             "ALTER TABLE shows DISABLE TRIGGER ALL", "ALTER TABLE seats ALTER show TYPE int")
    expect(sql("DELETE FROM shows"), "23503", what="deleting the parent")
