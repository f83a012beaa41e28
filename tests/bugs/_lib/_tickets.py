"""Transactions that are sent whole, take a ticket from one hot row, and go on at random. PostgreSQL replays them in the tickets' order.

Every answer and every table must be the same there. They use deltas, new and old keys, partitions, a policy, routines and serial ids.
Some are cancelled, or run out of time.
"""
import contextlib
import itertools
import os
import random
import re
import struct
import time
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field

import psycopg
from _pipelines import Wire, message
from rig import Bug, Session, expect, meanwhile, postgres

SEED = int(os.environ.get("SEED", random.SystemRandom().randrange(10**6)))
CLIENTS, ROLES = 24, ["ann", "bob"]
SCHEMA = [
    "CREATE TABLE turns (id int PRIMARY KEY, n int NOT NULL, who bigint); INSERT INTO turns VALUES (1, 0)",
    "CREATE TABLE served (request bigint PRIMARY KEY, ticket int NOT NULL)",
    "CREATE TABLE wallets (id int PRIMARY KEY, credit int NOT NULL CHECK (credit >= 0)); INSERT INTO wallets SELECT generate_series(0, 7), 20",
    "CREATE TABLE orders (id bigint PRIMARY KEY, wallet int REFERENCES wallets, code bigint UNIQUE); CREATE INDEX ON orders (wallet, id)",
    "CREATE TABLE lines (of bigint REFERENCES orders ON DELETE CASCADE, n int, PRIMARY KEY (of, n))",
    "CREATE TABLE seats (id int, zone int, who bigint, PRIMARY KEY (id, zone)) PARTITION BY LIST (zone)",
    *(f"CREATE TABLE seats{zone} PARTITION OF seats FOR VALUES IN ({zone})" for zone in range(3)),
    "CREATE TABLE notes (id int PRIMARY KEY, owner text NOT NULL DEFAULT current_user, n int); ALTER TABLE notes ENABLE ROW LEVEL SECURITY",
    "CREATE POLICY own ON notes USING (owner = current_user)",
    "CREATE TABLE entries (id bigserial PRIMARY KEY, ticket int NOT NULL)",
    f"CREATE TABLE signs (id int PRIMARY KEY, n bigint NOT NULL); INSERT INTO signs SELECT generate_series(0, {CLIENTS}), 0",
    """CREATE FUNCTION try_order(number bigint, payer int, cost int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
       UPDATE wallets SET credit = credit - cost WHERE id = payer; INSERT INTO orders (id, wallet, code) VALUES (number, payer, number); RETURN 'sold';
       EXCEPTION WHEN unique_violation THEN RETURN 'again'; WHEN check_violation THEN RETURN 'poor'; END $$""",
    *(f"CREATE USER {role}; GRANT ALL ON ALL TABLES IN SCHEMA public TO {role}; GRANT ALL ON entries_id_seq TO {role}" for role in ROLES),
]
TABLES = dict(turns="n, who", served="request, ticket", wallets="id, credit", orders="id, wallet, code", lines="of, n", seats="id, zone, who", notes="id, owner, n",
              entries="ticket")
# $1 is the request, $2 a key that is nearly always new, $3 one that is often old, $4 is from 0 to 7, $5 from 1 to 9, and $6 is the client.
TYPES = [20, 20, 20, 23, 23, 23]
OPENING = ["UPDATE turns SET n = n + 1, who = $1 WHERE id = 1 RETURNING n", "INSERT INTO served (request, ticket) SELECT $1, n FROM turns WHERE id = 1"]
SIGN, ORDER = "SELECT n FROM signs WHERE id = $6", "INSERT INTO orders (id, wallet, code) VALUES"
STEPS = [
    "UPDATE wallets SET credit = credit - $5 WHERE id = $4", "UPDATE wallets SET credit = credit + $5 WHERE id = $4", "UPDATE wallets SET credit = credit + 9 WHERE id = $4",
    "UPDATE wallets SET credit = credit - $5 WHERE id = $4 AND credit >= $5", "SELECT credit FROM wallets WHERE id = $4", "SELECT sum(credit) FROM wallets",
    "WITH paid AS (UPDATE wallets SET credit = credit - $5 WHERE id = $4 AND credit >= $5 RETURNING id) INSERT INTO orders (id, wallet, code) SELECT $2, id, $2 FROM paid",
    f"{ORDER} ($2, $4, $2)", f"{ORDER} ($2, $4, $2)", f"{ORDER} ($1, $4, $2)", f"{ORDER} ($3, $4, $3) ON CONFLICT DO NOTHING", "SELECT try_order($2, $4, $5)",
    f"{ORDER} ($2, $4, $1) ON CONFLICT (id) DO UPDATE SET wallet = $4 RETURNING code", "SELECT wallet, code FROM orders WHERE id IN ($2, $3) ORDER BY id",
    "SELECT id FROM orders WHERE wallet = $4 ORDER BY id DESC LIMIT 2", "DELETE FROM orders WHERE id = $3", "INSERT INTO lines SELECT id, $5 FROM orders WHERE id = $3",
    "INSERT INTO seats VALUES ($5, $4 % 3, $1) ON CONFLICT DO NOTHING", "UPDATE seats SET zone = $4 % 3, who = $1 WHERE id = $5 AND zone = ($4 + 1) % 3",
    "DELETE FROM seats WHERE id = $5 RETURNING 1", "SELECT zone, who FROM seats WHERE id = $5 ORDER BY zone FOR UPDATE",
    "INSERT INTO notes (id, n) VALUES ($5, $4) ON CONFLICT DO NOTHING", "UPDATE notes SET n = n + 1 WHERE id = $5", "DELETE FROM notes WHERE id = $4",
    "SELECT id, n FROM notes ORDER BY id", "INSERT INTO entries (ticket) SELECT n FROM turns WHERE id = 1", "INSERT INTO entries (ticket) SELECT n FROM turns, generate_series(1, 3)",
    SIGN, SIGN, SIGN,
]
CANCEL = "SELECT pg_cancel_backend(pid) FROM (SELECT pid FROM pg_stat_activity WHERE usename = 'ann' AND state = 'active' ORDER BY random() LIMIT 1) AS one"
Answer = tuple[str, list[list[str | None]]]


@dataclass
class Request:
    role: str
    texts: list[str]
    values: list[int]
    answers: list[Answer] = field(default_factory=list)
    error: str | None = None

    def spelled(self, text: str) -> str:
        return re.sub(r"\$(\d)", lambda it: f"{self.values[int(it[1]) - 1]}::{'bigint' if it[1] <= '3' else 'int'}", text)


class Line(Wire):
    def __init__(self, url: str, role: str) -> None:
        self.names: dict[str, bytes] = {}
        super().__init__(re.sub(r"//\w+@", f"//{role}@", url))

    def query(self, text: str) -> list[str]:
        self.socket.sendall(message(b"Q", text.encode() + b"\0"))
        return self.answers()

    def send(self, request: Request, style: str) -> None:
        """Fills in its answers, but for those of BEGIN and COMMIT. A transaction that has failed is rolled back."""
        texts = ["BEGIN", *request.texts, "COMMIT"] if "block" in style else request.texts
        if "query" in style:
            data = message(b"Q", "; ".join(map(request.spelled, texts)).encode() + b"\0")
        else:
            for text in set(texts) - set(self.names):
                name = f"p{len(self.names)}\0".encode()
                if errors := self.ask(message(b"P", name + text.encode() + struct.pack(">xH6I", 6, *TYPES))):
                    raise ConnectionError(errors)
                self.names[text] = name
            values = b"".join(struct.pack(">I", len(str(value))) + str(value).encode() for value in request.values)
            data = b"".join(message(b"B", b"\0" + self.names[text] + struct.pack(">HH", 0, 6) + values + bytes(2)) + message(b"E", bytes(5)) for text in texts) + message(b"S")
        self.socket.sendall(data)
        rows = []
        while True:
            tag, length = struct.unpack("!ci", self.input.read(5))
            body = self.input.read(length - 4)
            if tag == b"D":
                rows.append(cells(body))
            elif tag == b"C" and body[:-1] not in (b"BEGIN", b"COMMIT"):
                request.answers.append((body[:-1].decode(), rows))
                rows = []
            elif tag == b"E":
                request.error = next(part[1:].decode() for part in body.split(b"\0") if part.startswith(b"C"))
            elif tag == b"Z":
                while body == b"E" and self.query("ROLLBACK") != ["ROLLBACK"]:
                    pass
                return


def cells(body: bytes) -> list[str | None]:
    values, at = [], 2
    while at < len(body):
        [size] = struct.unpack_from(">i", body, at)
        values.append(None if size < 0 else body[at + 4:at + 4 + size].decode())
        at += 4 + max(size, 0)
    return values


def client(urls: list[str], index: int, is_over: list[bool]) -> list[Request]:
    shapes, dice = random.Random(SEED), random.Random(f"{SEED} {index}")
    shapes = [(shapes.choices(STEPS, k=shapes.randint(1, 4)), shapes.choice(["pipeline", "pipeline", "block pipeline", "query", "block query"])) for _ in range(40)]
    role, requests, line, signer, keys = ROLES[index // 2 % 2], [], None, None, [1]
    for number in itertools.count((index + 1) * 10**6):
        if is_over:
            return requests
        steps, style = dice.choice(shapes)
        keys.append(dice.choice(keys) if dice.random() < 0.03 else dice.getrandbits(60))
        request = Request(role, OPENING + steps, [number, keys[-1], dice.choice(keys[-20:]), dice.randrange(8), dice.randint(1, 9), index])
        try:
            line, signer = line or Line(urls[index % len(urls)], role), signer or Line(urls[(index + 1) % len(urls)], role)
            if index % 6 == 5 and dice.random() < 0.2:
                line.query(f"SET statement_timeout = {dice.choice([2, 5, 10, 20, 50])}")
            # Another gateway acknowledges this just before the request is sent, which must see it.
            sign = Request(role, ["UPDATE signs SET n = greatest(n, $1) WHERE id = $6"], request.values)
            if SIGN in steps:
                signer.send(sign, "pipeline")
            if not sign.error:
                requests.append(request)
                line.send(request, style)
            if "57014" in (sign.error, request.error):
                time.sleep(0.03)
        except (OSError, struct.error):
            request.error, line, signer = "lost", None, None
            time.sleep(0.1)


def cancel(url: str, is_over: list[bool]) -> None:
    while not is_over:
        with contextlib.suppress(psycopg.OperationalError):
            session = Session(url)
            while not is_over and session(CANCEL) != "connection lost":
                time.sleep(0.05)
        time.sleep(0.1)


def tables(session: Session) -> dict[str, list[tuple]]:
    found = {table: session.rows(f"SELECT {columns} FROM {table} ORDER BY {'id' if table == 'entries' else columns}") for table, columns in TABLES.items()}
    assert all(isinstance(rows, list) for rows in found.values()), session.complaint
    return found


def replay(requests: list[Request], found: dict[str, list[tuple]]) -> None:
    """A request that was refused is tried, and rolled back, just before the one that kept its ticket."""
    served, order = dict(found["served"]), []
    for request in requests:
        ticket = served.get(request.values[0])
        if request.error not in ("lost", "40003"):
            expect(ticket is None, bool(request.error), what=f"whether nothing is left of {request}")
        if ticket:
            order.append((ticket, 1, request))
        elif request.error not in ("lost", "40003", "40001", "57014", "57P01"):
            if not request.answers:
                raise Bug(f"no ticket for {request}")
            order.append((int(request.answers[0][1][0][0]), 0, request))
    with postgres() as reference:
        session = Session(reference.url)
        session.must(*SCHEMA)
        lines = {role: Line(reference.url, role) for role in ROLES}
        for ticket, commits, request in sorted(order, key=lambda it: it[:2]):
            texts = [f"SELECT {request.values[0]}" if text == SIGN else text for text in request.texts]
            again = Request(request.role, texts + ["SELECT 1 / 0"] * (not commits), request.values)
            lines[request.role].send(again, "query")
            if request.error not in ("lost", "40003"):
                expect((request.answers, request.error), (again.answers, again.error), what=f"ticket {ticket}, {list(map(request.spelled, request.texts))}")
        for table, rows in tables(session).items():
            expect(found[table] == rows, True, what=f"whether {table} is PostgreSQL's, from which it differs by {list(set(rows) ^ set(found[table]))[:5]}")


@contextlib.contextmanager
def tickets(urls: list[str]) -> Iterator[None]:
    """The clients run for as long as the block does, and are judged at its end."""
    print("SEED", SEED, flush=True)
    Session(urls[0]).must(*SCHEMA)
    is_over = []
    clients = [meanwhile(client, urls, index, is_over) for index in range(CLIENTS)]
    meanwhile(cancel, urls[0], is_over)
    yield
    is_over.append(True)
    requests = [request for job in clients for request in job.result(90)]
    print(len(requests), "requests ended in", dict(Counter(request.error or "a commit" for request in requests)), flush=True)
    replay(requests, tables(Session(urls[0])))
