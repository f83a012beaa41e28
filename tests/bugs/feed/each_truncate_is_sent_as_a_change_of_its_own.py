"""S5: TRUNCATE statements that follow each other in a transaction reach a consumer as one.

This describes commit 9dae398. The tables of one statement must still come together, since they may refer to each other.
"""
from rig import *
from _stream import changes

SCRIPTS = [
    (["TRUNCATE a", "TRUNCATE a"], ["a", "a"]),
    (["TRUNCATE a", "TRUNCATE child"], ["a", "child"]),
    (["TRUNCATE child", "TRUNCATE parent CASCADE", "TRUNCATE a, child, parent"], ["child", "child parent", "a child parent"]),
    (["TRUNCATE parent, child", "SAVEPOINT s", "TRUNCATE a", "ROLLBACK TO s", "TRUNCATE child, parent RESTART IDENTITY"], ["child parent"] * 2),
    (["DO $$ BEGIN TRUNCATE a; TRUNCATE parent CASCADE; END $$"], ["a", "child parent"]),
    (["CREATE TABLE b (id int REFERENCES parent)", "TRUNCATE parent CASCADE", "TRUNCATE b", "DROP TABLE b"], ["b child parent", "b"]),
]
with server() as c:
    s = Session(c.url)
    s.must("CREATE TABLE parent (id serial PRIMARY KEY)", "CREATE TABLE a (id int)", "CREATE TABLE child (id int REFERENCES parent)",
           "SELECT pg_create_logical_replication_slot('s', 'test_decoding')")
    for statements, _ in SCRIPTS:
        s.must("BEGIN", *statements, "COMMIT")
    sent = [" ".join(sorted(line.split(":")[0].replace("table ", "").replace("public.", "").split(", "))) for line in changes(c.url, "s")]
    expect(sent, [tables for _, truncations in SCRIPTS for tables in truncations])
