"""S1: What a Parse, a Bind or a Describe had worked out was kept when its statement ran again under another catalog.

These are the other ways to reach that: statements that are named, bound twice, prepared a moment earlier or by `PREPARE`, and
pipelines that make their own types. In each, the client's messages wait for a rival, and must then be answered as if they had come after it.

Control: ON_POSTGRES=1.
"""
from rig import *
from _pipelines import Wire, execute, message
import struct


def parse(text, name=""):
    return message(b"P", f"{name}\0{text}\0\0\0".encode())


def bind(*values, name=""):
    parameters = b"".join(struct.pack("!i", len(it)) + it.encode() for it in values)
    return message(b"B", f"\0{name}\0".encode() + struct.pack("!hh", 0, len(values)) + parameters + bytes(2))


def run(text, *values):
    return parse(text) + bind(*values) + message(b"D", b"P\0") + execute()


class Reader(Wire):
    """It also checks that each row has as many columns as were described, and notes the types of those."""

    def answers(self):
        told, described, self.types = [], None, []
        while True:
            tag, length = struct.unpack("!ci", self.input.read(5))
            body = self.input.read(length - 4)
            if tag == b"Z":
                return told
            if tag == b"T":
                described = body[:2]
                self.types.append(struct.unpack("!I", body[-12:-8])[0])
            elif tag == b"D":
                expect(body[:2], described, what="the number of a row's columns")
            elif tag == b"E":
                told += [part[1:].decode() for part in body.split(b"\0") if part.startswith(b"C")]


SCENE = """DROP SCHEMA public CASCADE; CREATE SCHEMA public;
CREATE TABLE events (id int PRIMARY KEY, starts timestamp); INSERT INTO events VALUES (1, NULL), (2, NULL);
CREATE TABLE counter (n int); INSERT INTO counter VALUES (1); CREATE TABLE notes (note text)"""
RETYPE = "UPDATE events SET starts = NULL; ALTER TABLE events ALTER starts TYPE timestamptz USING starts AT TIME ZONE 'Asia/Tokyo'"
WIDEN = "UPDATE events SET starts = NULL; ALTER TABLE events ADD note text"
COUNT = "UPDATE counter SET n = n * 2"
UPDATE, NOON = "UPDATE events SET starts = $1 WHERE id = $2", "2030-01-01 12:00+09"
STORED, RIGHT = "SELECT count(*) FROM events WHERE starts = '2030-01-01 03:00+00'", 2
# It has read what the rival changes, so its transaction must be run again.
LOSE = run("SELECT n FROM counter") + run(COUNT)
MOOD = run("CREATE TYPE mood AS ENUM ('calm')") + run("CREATE TABLE moods (mood mood)")

# The rival's work, what the client has sent before that ends, one request after another, and a query with its answer.
CASES = {
    "bound twice": (RETYPE, [parse(UPDATE) + bind(NOON, "1") + execute() + bind(NOON, "2") + execute()], STORED, RIGHT),
    "named, and used again": (RETYPE, [parse(UPDATE, "s") + bind(NOON, "1", name="s") + execute(), bind(NOON, "2", name="s") + execute()], STORED, RIGHT),
    "prepared just before": (RETYPE, [parse(UPDATE, "s"), bind(NOON, "1", name="s") + execute(), bind(NOON, "2", name="s") + execute()], STORED, RIGHT),
    "by PREPARE": (RETYPE, [run(f"PREPARE p AS {UPDATE}") + run(f"EXECUTE p('{NOON}', 1)") + run(f"EXECUTE p('{NOON}', 2)")], STORED, RIGHT),
    "after a query of all columns": (WIDEN, [run("SELECT * FROM events") + run("UPDATE events SET id = id + $1 RETURNING *", "10")], "SELECT sum(id) FROM events", 23),
    "of its own enum": (COUNT, [MOOD + run("INSERT INTO moods VALUES ($1) RETURNING mood", "calm") + LOSE], "SELECT mood::text FROM moods", "calm"),
    "of its own enum, for later": (COUNT, [MOOD + parse("INSERT INTO moods VALUES ($1)", "s") + LOSE, bind("calm", name="s") + execute()], "SELECT mood::text FROM moods", "calm"),
    "of its own enum, by name": (COUNT, [MOOD + run("PREPARE p(mood) AS INSERT INTO moods VALUES ($1)") + run("EXECUTE p('calm')") + LOSE], "SELECT mood::text FROM moods", "calm"),
    "of its own sequence": (COUNT, [run("CREATE SEQUENCE numbers") + run("INSERT INTO notes VALUES (nextval($1))", "numbers") + LOSE], "SELECT note FROM notes", "1"),
}

with server(journals=1) as running:
    cases = []
    for level in ["postgresql"] if os.environ.get("ON_POSTGRES") else ["snapshot", "postgresql"]:
        if not os.environ.get("ON_POSTGRES"):
            Session(running.url).must(f"ALTER DATABASE ledgerline SET ledgerline.read_committed = '{level}'")
        rival = Session(running.urls[0])
        for name, (work, requests, query, wanted) in CASES.items():
            rival.must(SCENE, "BEGIN", work)
            client = Reader(running.urls[1])
            client.ask(run("SET timezone = 'UTC'"))
            errors = meanwhile(lambda: [code for request in requests for code in client.ask(request)])
            time.sleep(0.3)
            assert not errors.done(), (name, errors.result())
            rival.must("COMMIT")
            what = f"with read_committed = {level}, a statement {name}"
            cases += [(f"{what}: its errors", errors.result(30), []), (f"{what}: {query}", rival(query), wanted)]
            if name == "of its own enum":
                cases.append((f"{what}: the described type", client.types[:1], [rival("SELECT 'mood'::regtype::oid")]))
    expect_all(*cases)
