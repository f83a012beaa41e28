"""S1: changes of partitions, of filtered tables and of materialized views are sent otherwise than by PostgreSQL.

This describes commit 088d0b04. Both servers run the same random transactions, with savepoints. Their streams are compared, for one
publication, for two together and for `test_decoding`, and so are their refusals. SEED chooses other transactions.
"""
# Slow set: takes long.
import itertools
import struct

from rig import *
from _stream import Stream

SEED, TURNS = int(os.environ.get("SEED", 1)), 400
dice, fresh = random.Random(SEED), itertools.count(1000, 10)
# One partition has its columns in another order, and one has partitions itself.
FAMILY = """CREATE TABLE r (id int, k int, n int, note text, PRIMARY KEY (id, k)) PARTITION BY LIST (k);
    CREATE TABLE r0 (note text, n int, k int NOT NULL, id int NOT NULL); ALTER TABLE r ATTACH PARTITION r0 FOR VALUES IN (0);
    CREATE TABLE m PARTITION OF r FOR VALUES IN (1, 2) PARTITION BY LIST (k);
    CREATE TABLE r1 PARTITION OF m FOR VALUES IN (1); CREATE TABLE r2 PARTITION OF m FOR VALUES IN (2)"""
SCHEMA = f"""{FAMILY}; CREATE SCHEMA s; CREATE TABLE s.ends (n int PRIMARY KEY); CREATE TABLE parent (id int PRIMARY KEY);
    CREATE TABLE child (id int PRIMARY KEY, n int REFERENCES parent ON UPDATE CASCADE ON DELETE SET NULL);
    CREATE UNLOGGED TABLE scratch (id int PRIMARY KEY); CREATE MATERIALIZED VIEW report AS SELECT count(*) FROM parent;
    CREATE FUNCTION counted() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM r2); END';
    CREATE PUBLICATION p FOR TABLE r, child WITH (publish_via_partition_root); CREATE PUBLICATION q FOR TABLE m;
    CREATE PUBLICATION listed FOR TABLE r (id, k) WITH (publish_via_partition_root); CREATE PUBLICATION ends FOR TABLE s.ends"""
SLOTS = {"one": "p", "two": "p, q", "listed": "listed", "text": None}
# PostgreSQL goes on using a root's old name and identity until some publication changes.
FORGET = "ALTER PUBLICATION ends SET (publish_via_partition_root = false)"


def statement():
    new, table, publication = next(fresh), dice.choice(["r", "r", "m", "r0", "r1", "r2"]), dice.choice("pq")
    insert = "INSERT INTO r VALUES " + ", ".join(f"({new + n}, {dice.randrange(3)}, {dice.randrange(4)}, 'new')" for n in range(dice.randint(1, 6)))
    one = f"id = (SELECT {dice.choice(['min', 'max'])}(id) FROM r)"
    where = dice.choice(["", "WHERE (id % 2 = 0)", "WHERE (k > 0)", "WHERE (n % 2 = 0)"])
    child = f"INSERT INTO parent VALUES ({new}), ({new + 1}); INSERT INTO child VALUES ({new}, {new + dice.randrange(2)})"
    return dice.choice([
        *[insert] * 6,
        insert.replace("'new'", "counted()"),
        *[f"UPDATE r SET n = n + 1 WHERE {one}", f"UPDATE r SET k = (k + {dice.randint(1, 2)}) % 3 WHERE {one}"] * 2,
        f"UPDATE r SET id = {new + dice.randrange(2)} WHERE {one}",
        f"DELETE FROM r WHERE {one}",
        f"TRUNCATE {table}",
        f"{child}; UPDATE parent SET id = id + 3 WHERE id = {new}; UPDATE parent SET id = id + 3 WHERE id = {new + 1}",
        f"{child}; DELETE FROM parent WHERE id = {new}; DELETE FROM parent WHERE id = {new + 1}",
        f"INSERT INTO scratch VALUES ({new}); REFRESH MATERIALIZED VIEW report",
        f"ALTER TABLE scratch SET {dice.choice(['LOGGED', 'UNLOGGED'])}",
        f"ALTER PUBLICATION {publication} ADD TABLE {table} {where}",
        f"ALTER PUBLICATION {publication} SET TABLE {table} {where}, child {dice.choice(['', 'WHERE (n % 2 = 0)'])}",
        f"ALTER PUBLICATION {publication} DROP TABLE {table}",
        f"ALTER PUBLICATION {publication} {dice.choice(['ADD', 'DROP', 'DROP'])} TABLES IN SCHEMA public",
        f"ALTER PUBLICATION {publication} SET (publish_via_partition_root = {dice.random() < 0.6})",
        f"ALTER PUBLICATION {publication} SET (publish = '{dice.choice(['insert', 'update,delete', *['insert,update,delete,truncate'] * 3])}')",
        f"ALTER PUBLICATION listed SET TABLE {table} {dice.choice(['', '', '(id, k)', '(id, k, n)'])} {where}",
        f"ALTER TABLE {dice.choice(['r0', 'r1', 'r2', 'child'])} REPLICA IDENTITY FULL",
        "; ".join(f"ALTER TABLE {it} REPLICA IDENTITY %s" for it in ["r", "m", "r0", "r1", "r2", "child"]).replace("%s", dice.choice(["FULL", "DEFAULT"]))
        + f"; {FORGET}",
        f"ALTER TABLE r {dice.choice(['ADD spare int DEFAULT 7', 'DROP spare', 'RENAME note TO remark', 'RENAME remark TO note'])}",
        f"ALTER TABLE r RENAME TO renamed; {FORGET}; {insert.replace(' r ', ' renamed ')}; ALTER TABLE renamed RENAME TO r; {FORGET}",
        f"""{insert}; ALTER TABLE r DETACH PARTITION m; ALTER PUBLICATION {publication} SET TABLE {table};
            INSERT INTO m VALUES ({new + 9}, 1, 0); ALTER TABLE r ATTACH PARTITION m FOR VALUES IN (1, 2)""",
        f"DROP TABLE r; {FAMILY}; ALTER PUBLICATION p ADD TABLE r; ALTER PUBLICATION listed ADD TABLE r (id, k, n)",
    ])


def run(url, scripts, refusals=None):
    """Returns the error of each statement that has one. `refusals` are PostgreSQL's."""
    session, errors = Session(url), {}
    session.must(SCHEMA, *(f"SELECT pg_create_logical_replication_slot('{slot}', '{'pgoutput' if names else 'test_decoding'}')" for slot, names in SLOTS.items()))
    for turn, script in enumerate(scripts):
        session.must("BEGIN")
        for place, (text, is_undone) in enumerate(script):
            session.must("SAVEPOINT x")
            answer, at = session(text), (turn, place)
            errors[at] = answer if isinstance(answer, str) else None
            # Here the root's identity serves as well as a partition's own.
            if refusals and not (refusals[at] == "42P10" and not errors[at] and text.startswith(("UPDATE r", "DELETE FROM r"))):
                expect(bool(errors[at]), bool(refusals[at]), what=f"with SEED={SEED}, in turn {turn}, whether {text} fails ({errors[at] or refusals[at]})")
            if (refusals or errors)[at] or is_undone:
                session.must("ROLLBACK TO x")
        session.must(f"INSERT INTO s.ends VALUES ({turn})", "COMMIT")
    return errors


def described(message):
    """A table's name and identity, and the name of each column, with whether that identifies a row."""
    schema, name, rest = message[5:].split(b"\0", 2)
    (identity, count), rest, columns = struct.unpack(">cH", rest[:3]), rest[3:], []
    for _ in range(count):
        end = rest.index(b"\0", 1)
        columns.append(rest[:end])
        rest = rest[end + 9:]
    return schema, name, identity, *columns


def transactions(url, slot):
    names = SLOTS[slot]
    stream, tables, changes = Stream(url, slot, options=f"(proto_version '1', publication_names '{names}, ends')" if names else ""), {}, []
    while True:
        message = stream.next(60)[1] or b"k"
        match message[:1]:
            case b"R":
                tables[message[1:5]] = described(message)
            case b"I" | b"U" | b"D":
                changes.append((message[:1], tables[message[1:5]], message[5:]))
            case b"T":
                changes.append({tables[message[at:at + 4]] for at in range(6, len(message), 4)})
            case b"t":
                changes.append(set(message.replace(b",", b":").split()) if b"TRUNCATE" in message else message)
            case b"C":
                yield changes
                changes = []


scripts = [[(statement(), dice.random() < 0.1) for _ in range(dice.randint(1, 7))] for _ in range(TURNS)]
with cluster(gateways=1) as ours, postgres() as theirs:
    run(ours.url, scripts, run(theirs.url, scripts))
    for slot in SLOTS:
        for script, found, wanted in zip(scripts, transactions(ours.url, slot), transactions(theirs.url, slot)):
            for place, pair in enumerate(itertools.zip_longest(found, wanted)):
                expect(*pair, what=f"with SEED={SEED}, in the slot {slot}, change {place} of {script}")
