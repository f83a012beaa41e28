"""S5: a generated `tsvector` column cannot be added to a table that is being written. The statement tries for up to 90 s, and fails with 40001.

Seen on 681fe0ad. Another generated column is added beside the same writers. It seems that the `regconfig` in the expression
keeps the rewrite from being done online. This is the usual way to give an existing table a search.
"""
# Slow set: takes long.
import random
import time

from rig import Session, expect, meanwhile, server


def write(session):
    while not is_over:
        session(f"UPDATE events SET title = 'dancing {random.random()}' WHERE id = {random.randint(1, 4000)}")
        time.sleep(0.003)


with server() as s:
    a, is_over = Session(s.url), False
    a.must("CREATE TABLE events (id int PRIMARY KEY, title text)", "INSERT INTO events SELECT n, 'dancing' FROM generate_series(1, 4000) n")
    writers = [meanwhile(write, Session(s.url)) for _ in range(3)]
    time.sleep(0.5)
    a.must("SET statement_timeout = '30s'", "ALTER TABLE events ADD loud text GENERATED ALWAYS AS (upper(title)) STORED")
    added = a("ALTER TABLE events ADD words tsvector GENERATED ALWAYS AS (to_tsvector('english', title)) STORED")
    is_over = True
    for writer in writers:
        writer.result(30)
    expect(added, -1, what="adding the column")
    expect(a("SELECT count(*) FROM events WHERE words = to_tsvector('english', title)"), 4000)
