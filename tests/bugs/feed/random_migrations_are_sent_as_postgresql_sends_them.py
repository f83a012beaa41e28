"""S2: transactions that mix writes with changes of tables and publications are sent otherwise than by PostgreSQL.

This describes commit 5f342bb. Both servers run the same random transactions, with savepoints, and their streams are compared. SEED chooses others.
"""
# Slow set: takes long.
import itertools

from rig import *
from _stream import Stream

SEED, TURNS = int(os.environ.get("SEED", 1)), 600
dice, fresh = random.Random(SEED), itertools.count(1000)
COLUMNS = "(id int PRIMARY KEY, n int)"


def statement():
    new, t = next(fresh), dice.choice("ab")
    return dice.choice([
        *[f"INSERT INTO {t} VALUES ({new}, 0)"] * 2,
        f"UPDATE {t} SET n = n + 1 WHERE id = (SELECT max(id) FROM {t})",
        f"UPDATE {t} SET id = {new} WHERE id = (SELECT min(id) FROM {t})",
        f"DELETE FROM {t} WHERE id = (SELECT min(id) FROM {t})",
        f"TRUNCATE {t}",
        "TRUNCATE a, b",
        *(f"ALTER PUBLICATION p {verb} TABLE {t}" for verb in ["ADD", "DROP", "SET"]),
        f"ALTER PUBLICATION p SET (publish = '{dice.choice(['insert', 'update,delete', 'insert,update,delete,truncate', 'truncate,insert'])}')",
        f"ALTER TABLE {t} ALTER n TYPE {dice.choice(['int', 'bigint'])}",
        f"ALTER TABLE {t} REPLICA IDENTITY {dice.choice(['FULL', 'DEFAULT'])}",
        f"ALTER TABLE {t} RENAME TO c; INSERT INTO c VALUES ({new}, 7); ALTER TABLE c RENAME TO {t}",
        f"CREATE TABLE c {COLUMNS}; ALTER PUBLICATION p ADD TABLE c; INSERT INTO c VALUES ({new}, 1); UPDATE c SET id = 1; DROP TABLE c",
        f"DROP TABLE {t}; CREATE TABLE {t} {COLUMNS}; INSERT INTO {t} VALUES ({new}, 1)",
        f"ALTER TABLE {t} SET SCHEMA s; INSERT INTO s.{t} VALUES ({new}, 3); ALTER TABLE s.{t} SET SCHEMA public",
        *(f"ALTER PUBLICATION p {verb} TABLES IN SCHEMA s" for verb in ["ADD", "DROP"]),
    ])


def run(url, scripts):
    """Yields each script's changes. Truncations in a row are one set of tables, since they may come as one message."""
    s = Session(url)
    s.must(f"CREATE SCHEMA s; CREATE TABLE a {COLUMNS}; CREATE TABLE b {COLUMNS}; CREATE TABLE ends (n int)", "CREATE PUBLICATION p FOR TABLE a, b",
           "CREATE PUBLICATION ends FOR TABLE ends", "SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    for script in scripts:
        s.must("BEGIN")
        for text, is_undone in script:
            s.must("SAVEPOINT x")
            if s(text) in ("42704", "42710") or is_undone:
                s.must("ROLLBACK TO x")
        s.must("INSERT INTO ends VALUES (0)", "COMMIT")
    stream, names, changes = Stream(url, "s", options="(proto_version '1', publication_names 'p, ends')"), {}, []
    while True:
        message = stream.next(60)[1] or b"k"
        match message[:1]:
            case b"R":
                names[message[1:5]] = b".".join(message[5:].split(b"\0")[:2])
            case b"I" | b"U" | b"D":
                changes.append((message[:1], names[message[1:5]], message[5:]))
            case b"T":
                earlier = changes.pop() if changes and isinstance(changes[-1], set) else set()
                changes.append(earlier | {names[message[at:at + 4]] for at in range(6, len(message), 4)})
            case b"C":
                yield changes
                changes = []


scripts = [[(statement(), dice.random() < 0.12) for _ in range(dice.randint(1, 8))] for _ in range(TURNS)]
with cluster(gateways=1) as c, postgres() as p:
    for script, found, wanted in zip(scripts, run(c.url, scripts), run(p.url, scripts)):
        expect(found, wanted, what=f"with SEED={SEED}, the changes of {script}")
