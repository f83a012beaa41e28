"""S5: a row cannot be deleted once its index's expression fails for it, as when the search configuration in its `regconfig` column is dropped.

Nor can it be updated to a sound value. A new check of a domain that the index casts to does the same. No row is wrong,
and PostgreSQL runs all these statements. 0.4.0 has it too.
Promises: D50, D266, D31.
Cause: a write computes the old row's index keys again to find its entries (`inverted_changes` in `planner/src/plan/inverted.rs`, and
its like for B-trees), and neither change is refused for the index's sake.
Seen 3 of 3 on 4663694d. Control: it holds with ON_POSTGRES=1.
"""
from rig import Session, expect_all, server

with server() as s:
    session = Session(s.url)
    session.must("CREATE TEXT SEARCH CONFIGURATION ours (COPY = english)", "CREATE TABLE events (id int PRIMARY KEY, language regconfig, title text)",
                 "CREATE INDEX ON events USING gin (to_tsvector(language, title))", "INSERT INTO events VALUES (1, 'ours', 'cats'), (2, 'ours', 'dogs')",
                 "CREATE DOMAIN amount AS int", "CREATE TABLE orders (id int PRIMARY KEY, total int)",
                 "CREATE INDEX ON orders ((total::amount))", "INSERT INTO orders VALUES (1, 500)")
    session("DROP TEXT SEARCH CONFIGURATION ours")
    session("ALTER DOMAIN amount ADD CHECK (VALUE < 100)")
    expect_all(("deleting a row", session("DELETE FROM events WHERE id = 1"), 1),
               ("giving a row another configuration", session("UPDATE events SET language = 'english' WHERE id = 2"), 1),
               ("deleting a row after a domain's new check", session("DELETE FROM orders"), 1))
