"""S2: at the default level, the second holder of a lock does not see what the first did under it, and both commit.

Every way to take a lock meets every other. The second comes while the first is open, or after the first has committed
behind the second's snapshot, with or without having read what the first writes. Each pair runs on one gateway and on two.

Where PostgreSQL's locks conflict, the second must see the first's work, or one of them must fail with 40001. Where they do not, neither may wait
or fail. With ON_POSTGRES=1 the second must also wait exactly where the table below says that locks conflict, which proves the table.
"""
# Slow set: takes long, judges a time.
import itertools
import queue
from dataclasses import dataclass

from _sessions import *
from rig import *

ON_POSTGRES = bool(os.environ.get("ON_POSTGRES"))
KEY_SHARE, SHARE, NO_KEY_UPDATE, UPDATE = range(1, 5)
WORKERS = 12


@dataclass(frozen=True)
class Way:
    """A way to take locks: on the parent {n}, on its one old child, or on the advisory key {n}. {own} is a key of the session's own."""
    text: str
    parent: int = 0
    child: int = 0
    advisory: int = 0
    # It holds up nobody until its commit, which is judged by what it has read.
    is_delta: bool = False
    # It meets an open child only at its commit.
    removes: bool = False
    # Here it is stronger than in PostgreSQL.
    parent_here: int = 0


def clash(one, other):
    return bool(one and other) and one + other > UPDATE


def conflict(one, other):
    return any(clash(getattr(one, lock), getattr(other, lock)) for lock in ("parent", "child", "advisory"))


def conflict_here(one, other):
    return conflict(one, other) or clash(one.parent_here or one.parent, other.parent_here or other.parent)


def row_locks(table):
    return [
        Way(f"SELECT FROM {table} WHERE id = {{n}} FOR UPDATE", UPDATE),
        Way(f"SELECT FROM {table} WHERE id = {{n}} FOR NO KEY UPDATE", NO_KEY_UPDATE),
        Way(f"SELECT FROM {table} WHERE id = {{n}} FOR SHARE", SHARE),
        Way(f"UPDATE {table} SET note = 'new' WHERE id = {{n}}", NO_KEY_UPDATE),
        Way(f"UPDATE {table} SET stock = stock + 1 WHERE id = {{n}}", NO_KEY_UPDATE, is_delta=True),
        Way(f"INSERT INTO {table}_kids (id, parent) VALUES ({{own}}, {{n}})", KEY_SHARE),
        Way(f"INSERT INTO {table} (id) VALUES ({{n}}) ON CONFLICT (id) DO UPDATE SET note = 'new' WHERE false", NO_KEY_UPDATE),
        Way(f"DELETE FROM {table} WHERE id = {{n}}", UPDATE, child=UPDATE, removes=True),
    ]


MERGE = "MERGE INTO plain USING (SELECT {n} AS wanted) source ON id = wanted WHEN MATCHED "
UPSERT = "INSERT INTO plain (id) VALUES ({n}) ON CONFLICT (id) DO UPDATE SET "
BASIC = [
    *row_locks("plain"),
    Way("SELECT FROM plain WHERE id = {n} FOR KEY SHARE", KEY_SHARE, parent_here=SHARE),
    Way("UPDATE plain SET note = note WHERE id = {n}", NO_KEY_UPDATE),
    Way("UPDATE plain SET name = name || 'x' WHERE id = {n}", UPDATE),
    Way("UPDATE plain SET code = -code WHERE id = {n}", UPDATE),
    Way("UPDATE plain SET id = -id WHERE id = {n}", UPDATE, child=NO_KEY_UPDATE, removes=True),
    Way(UPSERT + "note = 'new'", NO_KEY_UPDATE),
    Way(UPSERT + "id = excluded.id", UPDATE),
    Way(UPSERT + "stock = plain.stock + 1", NO_KEY_UPDATE, is_delta=True),
    Way(UPSERT + "stock = plain.stock + 1 WHERE plain.stock < 0", NO_KEY_UPDATE),
    Way(MERGE + "THEN UPDATE SET note = 'new'", NO_KEY_UPDATE),
    Way(MERGE + "THEN DELETE", UPDATE, child=UPDATE, removes=True),
    Way(MERGE + "AND stock < 0 THEN DELETE"),
    Way("UPDATE plain_kids SET parent = {n} WHERE id = -{own}", KEY_SHARE),
    Way("INSERT INTO kids_by_code VALUES ({own}, {n})", KEY_SHARE),
    Way("DELETE FROM plain_kids WHERE id = {n}", child=UPDATE),
    Way("SELECT FROM plain_kids WHERE id = {n} FOR SHARE", child=SHARE),
    Way("SELECT pg_advisory_xact_lock({n})", advisory=UPDATE),
    Way("SELECT pg_advisory_xact_lock_shared({n})", advisory=SHARE),
]
INDIRECT = [
    Way("SELECT lock_for_update({n})", UPDATE),
    Way("SELECT lock_for_share({n})", SHARE),
    Way("CALL add_child({own}, {n})", KEY_SHARE),
    Way("INSERT INTO with_trigger VALUES ({n})", SHARE),
    Way("DECLARE c CURSOR FOR SELECT id FROM plain WHERE id = {n} FOR UPDATE; FETCH c", UPDATE),
    Way("DECLARE c CURSOR FOR SELECT id FROM plain WHERE id = {n} FOR SHARE; FETCH c", SHARE),
    Way("SELECT FROM a_view WHERE id = {n} FOR UPDATE", UPDATE),
    Way("SELECT FROM a_view WHERE id = {n} FOR SHARE", SHARE),
    Way("SELECT FROM plain WHERE id = {n} FOR UPDATE SKIP LOCKED; SELECT FROM plain WHERE id = {n} FOR UPDATE", UPDATE),
    Way("SELECT FROM plain WHERE code = {n} FOR UPDATE", UPDATE),
    Way("SELECT FROM plain p JOIN plain_kids k ON k.parent = p.id WHERE k.id = {n} FOR SHARE OF p", SHARE),
    Way("WITH locked AS (SELECT id FROM plain WHERE id = {n} FOR UPDATE) SELECT count(*) FROM locked", UPDATE),
    Way("INSERT INTO numbered_kids (parent) VALUES ({n})", KEY_SHARE),
    Way("INSERT INTO numbered_kids (parent) SELECT {n} FROM generate_series(1, 40)", KEY_SHARE),
    Way("INSERT INTO numbered_kids (parent) VALUES ({n}) ON CONFLICT DO NOTHING", KEY_SHARE),
    Way("INSERT INTO deferred_kids VALUES ({own}, {n}); SET CONSTRAINTS ALL IMMEDIATE", KEY_SHARE),
    Way("SAVEPOINT s; SELECT FROM plain WHERE id = {n} FOR SHARE; RELEASE s", SHARE),
    Way("SAVEPOINT s; INSERT INTO plain_kids VALUES ({own}, {n}); RELEASE s", KEY_SHARE),
    Way("SELECT FROM plain WHERE id = {n} FOR SHARE; SAVEPOINT s; UPDATE plain SET note = 'x' WHERE id = -{own}; ROLLBACK TO s", SHARE),
]
# These are only ever first, since PostgreSQL may make them wait for a lock that they then give back.
GIVEN_BACK = [Way(f"SAVEPOINT s; {way.text}; ROLLBACK TO s") for way in row_locks("plain") if not (way.is_delta or way.removes)]
PARTITIONED = [
    *row_locks("parted"),
    Way("SELECT FROM parted_rest WHERE id = {n} FOR UPDATE", UPDATE),
    Way("SELECT FROM parted_rest WHERE id = {n} FOR SHARE", SHARE),
]
# A trigger passes over the row, which stays locked.
REFUSED = [
    Way("UPDATE guarded SET note = 'refused' WHERE id = {n}", NO_KEY_UPDATE),
    Way("SELECT FROM guarded WHERE id = {n} FOR SHARE", SHARE),
]
PAIRS = [
    *itertools.product(REFUSED, REFUSED),
    *itertools.product(BASIC, BASIC),
    *itertools.product(INDIRECT, row_locks("plain")),
    # The check of a foreign key still counts after a rollback, so a parent's removal may fail either side with 40001.
    *itertools.product(GIVEN_BACK, [way for way in row_locks("plain") if not way.removes]),
    *itertools.product(row_locks("plain"), INDIRECT),
    *itertools.product(PARTITIONED, PARTITIONED),
]
TIMINGS = ("while the first is open", "after the first", "after the first, having read its work")
CELLS = list(itertools.product(PAIRS, TIMINGS, (1, 2)))
# Each cell has three numbers: its parent's, and one for each session.
LAST = 3 * len(CELLS)

SCHEMA = f"""
CREATE TABLE work (cell int, holder int, PRIMARY KEY (cell, holder));
CREATE TABLE plain (id int PRIMARY KEY, code int UNIQUE, name text UNIQUE, note text, stock int DEFAULT 0);
CREATE TABLE parted (id int PRIMARY KEY, note text, stock int DEFAULT 0) PARTITION BY RANGE (id);
CREATE TABLE parted_none PARTITION OF parted FOR VALUES FROM (MINVALUE) TO (0);
CREATE TABLE parted_rest PARTITION OF parted FOR VALUES FROM (0) TO (MAXVALUE);
CREATE TABLE plain_kids (id int PRIMARY KEY, parent int REFERENCES plain ON DELETE CASCADE ON UPDATE CASCADE);
CREATE TABLE parted_kids (id int PRIMARY KEY, parent int REFERENCES parted ON DELETE CASCADE);
CREATE TABLE kids_by_code (id int PRIMARY KEY, parent int REFERENCES plain (code) ON DELETE CASCADE ON UPDATE CASCADE);
CREATE TABLE numbered_kids (id serial PRIMARY KEY, parent int REFERENCES plain ON DELETE CASCADE ON UPDATE CASCADE);
CREATE TABLE deferred_kids (id int PRIMARY KEY, parent int REFERENCES plain ON DELETE CASCADE ON UPDATE CASCADE INITIALLY DEFERRED);
CREATE INDEX ON plain_kids (parent); CREATE INDEX ON parted_kids (parent); CREATE INDEX ON kids_by_code (parent);
CREATE INDEX ON numbered_kids (parent); CREATE INDEX ON deferred_kids (parent);
CREATE VIEW a_view AS SELECT id, note FROM plain;
CREATE FUNCTION lock_for_update(n int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN PERFORM FROM plain WHERE id = n FOR UPDATE; END $$;
CREATE FUNCTION lock_for_share(n int) RETURNS int LANGUAGE sql AS 'SELECT id FROM plain WHERE id = n FOR SHARE';
CREATE PROCEDURE add_child(own int, n int) LANGUAGE plpgsql AS $$ BEGIN INSERT INTO plain_kids VALUES (own, n); END $$;
CREATE TABLE with_trigger (n int);
CREATE FUNCTION share_parent() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM FROM plain WHERE id = NEW.n FOR SHARE; RETURN NEW; END $$;
CREATE TRIGGER share_parent BEFORE INSERT ON with_trigger FOR EACH ROW EXECUTE FUNCTION share_parent();
CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NULL; END $$;
CREATE TABLE guarded (id int PRIMARY KEY, note text);
CREATE TRIGGER refuse BEFORE UPDATE ON guarded FOR EACH ROW EXECUTE FUNCTION refuse();
INSERT INTO guarded SELECT generate_series(3, {LAST}, 3);
INSERT INTO plain SELECT n, n, n, '' FROM generate_series(3, {LAST}, 3) n;
INSERT INTO parted SELECT n, '' FROM generate_series(3, {LAST}, 3) n;
INSERT INTO plain_kids SELECT n, n FROM generate_series(3, {LAST}, 3) n;
INSERT INTO parted_kids SELECT n, n FROM generate_series(3, {LAST}, 3) n;
INSERT INTO plain_kids SELECT -n FROM generate_series(1, {LAST} + 2) n
"""


def first_error(session, *texts):
    """Runs them in turn, and rolls back at the first that fails."""
    for text in texts:
        try:
            session.connection.execute(text)
        except psycopg.Error as error:
            session.must("ROLLBACK")
            return error.sqlstate
    return None


def play(a, b, n, first, second, timing):
    """What is wrong in one cell, if anything."""
    look = f"SELECT count(*) FROM work WHERE cell = {n} AND holder = "
    seen, is_open, is_conflict = [], timing == TIMINGS[0], conflict(first, second)

    def go_second():
        if error := first_error(b, second.text.format(n=n, own=n + 2)):
            return error
        seen.append(b(look + "1"))
        return first_error(b, f"INSERT INTO work VALUES ({n}, 2)", "COMMIT")

    b.must("BEGIN" + {TIMINGS[0]: "", TIMINGS[1]: "; SELECT FROM work WHERE cell = 0", TIMINGS[2]: f"; {look}1"}[timing])
    # A delta that has read nothing of the other's may as well have come second.
    a.must("BEGIN", first.text.format(n=n, own=n + 1), f"INSERT INTO work VALUES ({n}, 1)" + f"; {look}2" * first.is_delta)
    may_meet = is_conflict if ON_POSTGRES else conflict_here(first, second)
    if is_open:
        other = meanwhile(go_second)
        has_waited = within(0.04 if may_meet else 10, other) == "still waiting"
    first_failure = first_error(a, "COMMIT")
    second_failure = other.result(30) if is_open else go_second()
    failures = {first_failure, second_failure} - {None}
    # The first may have taken the second's parent away.
    if first.parent == UPDATE and second.parent == KEY_SHARE:
        failures.discard("23503")
    if failures - {"40001"} or failures and not may_meet or first_failure and second_failure:
        return f"they failed with {first_failure} and {second_failure}"
    if is_open and has_waited and not may_meet:
        return "the second waited"
    is_prompt = not any(way.is_delta or way.removes for way in (first, second))
    if is_open and is_conflict and not has_waited and (ON_POSTGRES or is_prompt and KEY_SHARE not in (first.parent, second.parent)):
        return "the second did not wait"
    if failures and is_prompt and timing != TIMINGS[2] and KEY_SHARE not in (first.parent, second.parent):
        return "a needless 40001"
    if is_conflict and not (first_failure or second_failure) and seen != [1]:
        return "the second did not see the first's work"
    return None


with server() as s:
    Session(s.url).must("CREATE USER shop", "GRANT ALL ON SCHEMA public TO shop")
    owner = Session(s.url, user="shop")
    owner.must(SCHEMA)
    if not ON_POSTGRES:
        # So a table's lock has no cell: it is either refused, or it keeps no writer out.
        for mode in ("ROW SHARE", "ROW EXCLUSIVE", "SHARE UPDATE EXCLUSIVE", "SHARE", "SHARE ROW EXCLUSIVE", "EXCLUSIVE", "ACCESS EXCLUSIVE"):
            expect(first_error(owner, "BEGIN", f"LOCK TABLE plain IN {mode} MODE"), "0A000", what=f"LOCK TABLE IN {mode} MODE")
    due = queue.SimpleQueue()
    for cell in [*enumerate(CELLS, 1), *[None] * WORKERS]:
        due.put(cell)

    def work():
        a, *others = (Session(s.urls[place], user="shop") for place in (0, 0, 1))
        return [
            (f"{first.text} | {second.text} | {timing}, on {gateways} gateways", play(a, others[gateways - 1], 3 * number, first, second, timing), None)
            for number, ((first, second), timing, gateways) in iter(due.get, None)
        ]

    verdicts = [verdict for worker in [meanwhile(work) for _ in range(WORKERS)] for verdict in worker.result()]
    print(f"{len(verdicts)} cells")
    expect_all(*verdicts)
