"""S1: With PostgreSQL's READ COMMITTED, a migration that has lost its checkers must not commit past a rival's change.

Its next statement takes up the newer catalog, so its commit, which compares two catalogs, no longer sees the rival.
That holds too if the statement fails, and the transaction goes back to a savepoint.
"""
# Slow set: takes long.
from rig import *

RIVALS = [
    ("CREATE TABLE a (mine int)", "CREATE TABLE a (theirs int)"),
    ("CREATE VIEW b AS SELECT 1 AS mine", "CREATE TABLE b (theirs int)"),
    ("CREATE TABLE empty.c (id int)", "DROP SCHEMA empty"),
    ("DROP SCHEMA unused", "CREATE TABLE unused.d (id int)"),
    ("CREATE TABLE e (how mood)", "DROP TYPE mood"),
    ("CREATE VIEW f AS SELECT id FROM viewed", "DROP TABLE viewed"),
    ("ALTER TABLE altered ADD mine int", "ALTER TABLE altered ADD theirs int"),
    ("ALTER TABLE filled ADD CHECK (id > 0)", "INSERT INTO filled VALUES (-1)"),
    ("CREATE TABLE g (id int); INSERT INTO keyed VALUES (1)", "INSERT INTO keyed VALUES (1)"),
    ("CREATE ROLE h", "CREATE ROLE h"),
    ("GRANT SELECT ON granted TO leaver", "DROP ROLE leaver"),
]
ENDINGS = {"at_once": [], "later": ["SELECT count(*) FROM notes"], "after_a_savepoint": ["SELECT 1 FROM notes", "ROLLBACK TO s"] * 2}

with cluster() as c:
    cases = []
    for name, ending in ENDINGS.items():
        Session(c.url).must(f"CREATE DATABASE {name}", f"ALTER DATABASE {name} SET ledgerline.read_committed = 'postgresql'",
                            f"CREATE ROLE leaver_{name}")
        rival = Session(c.url, dbname=name)
        rival.must("CREATE SCHEMA empty", "CREATE SCHEMA unused", "CREATE TYPE mood AS ENUM ('ok')", "SET lock_timeout = '5s'",
                   *[f"CREATE TABLE {table} (id int PRIMARY KEY)" for table in ("notes", "viewed", "altered", "filled", "keyed", "granted")])
        for pair in RIVALS:
            mine, theirs = [text.replace("leaver", f"leaver_{name}").replace("ROLE h", f"ROLE h_{name}") for text in pair]
            cases.append((name, Session(c.url, dbname=name), mine, rival, theirs))
    for _, migrator, mine, _, _ in cases:
        migrator.must("BEGIN", *mine.split("; "), "SAVEPOINT s")
    checkers = c.pids("checker")
    send(signal.SIGSTOP, *checkers)
    time.sleep(5)  # Longer than a new checker remembers.
    send(signal.SIGKILL, *checkers)
    time.sleep(3)
    assert c.healthy()
    winners = [case for case in cases if case[3](case[4]) in (-1, 1)]
    assert len(winners) > len(cases) / 2, "the rivals should have found the locks gone"
    both = []
    for name, migrator, mine, _, _ in winners:
        for statement in ENDINGS[name]:
            migrator(statement)
        # The COMMIT of a failed transaction answers without an error too.
        is_alive = migrator.connection.info.transaction_status.name == "INTRANS"
        if migrator("COMMIT") == -1 and is_alive:
            both.append((name, mine))
    expect(both, [], what="the migrations that committed although their rivals had")
