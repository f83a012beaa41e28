"""S5: An `INSERT … SELECT` of very many narrow rows into a table with a foreign key replaces the table if its first rows are wide, and so another writer gets 40001.

`Room::of` takes each batch to be as wide as the first rows. Here the memory is a sixteenth of the usual.
On 4f9b8974 both commit at 75,000 rows, and from 80,000 the load gets 53200.
"""
from rig import *

with server(gateways=1, journals=1, checkers=1) as s:
    bulk, other = Session(s.url), Session(s.url)
    bulk.must("SELECT set_config(name, '64MB', false) FROM pg_settings WHERE name = 'statement_memory_limit'",
              "CREATE TABLE owners (id int PRIMARY KEY)", "INSERT INTO owners VALUES (1)")
    for table, wide in ("wide_last", "n > 89800"), ("wide_first", "n <= 200"):
        bulk.must(f"CREATE TABLE {table} (id int PRIMARY KEY, owner int REFERENCES owners, note text)", f"INSERT INTO {table} VALUES (0)")
        other.must("BEGIN", f"INSERT INTO {table} VALUES (-1)")
        bulk.must(f"INSERT INTO {table} SELECT n, 1, CASE WHEN {wide} THEN repeat('x', 40000) END FROM generate_series(1, 90000) n")
        expect(other("COMMIT"), -1, what=f"the COMMIT of the other writer of {table}")
