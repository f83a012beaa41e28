"""S2: a consumer is told that every TRUNCATE had neither CASCADE nor RESTART IDENTITY.

This describes commit 4f9b8974. A subscriber keeps its sequences as they were, where PostgreSQL's publisher has it restart them.
The trail does not record the options.
"""
from rig import *
from _stream import changes
from _subscriber import eventually, subscribe

OPTIONS = {"": "(no-flags)", "CASCADE": "cascade", "RESTART IDENTITY": "restart_seqs", "CONTINUE IDENTITY RESTRICT": "(no-flags)",
           "RESTART IDENTITY CASCADE": "restart_seqs cascade"}

with server() as c, postgres() as p:
    shop = Session(c.url)
    shop.must("CREATE TABLE fans (id serial PRIMARY KEY)", "CREATE TABLE seats (id serial PRIMARY KEY)", "CREATE TABLE done (id int)",
              "SELECT pg_create_logical_replication_slot('s', 'test_decoding')")
    copy = subscribe(c.url, p.url)
    copy.must("SELECT setval('fans_id_seq', 50), setval('seats_id_seq', 50)")
    shop.must("BEGIN", *[f"TRUNCATE seats {options}" for options in OPTIONS], "COMMIT")
    shop.must("TRUNCATE fans CASCADE", "INSERT INTO done VALUES (1)")
    expect_all(("the last transaction, at the subscriber", eventually(lambda: copy("SELECT count(*) FROM done"), 1, 30), 1),
               ("its sequences", copy.rows("SELECT nextval('fans_id_seq'), nextval('seats_id_seq')"), [(51, 1)]),
               ("test_decoding", [line.split("TRUNCATE: ")[1] for line in changes(c.url, "s") if "TRUNCATE" in line], [*OPTIONS.values(), "cascade"]))
