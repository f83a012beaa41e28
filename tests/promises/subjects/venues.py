"""Bookings under an exclusion constraint, tours that move between partitions, and contracts that a policy hides."""
from collections import Counter
from itertools import pairwise

from clients import MAIN, Rollback
from records import change, ok

VENUES, TOURS = 3, 12
SCHEMA = [(MAIN, text) for text in [
    "CREATE EXTENSION btree_gist",
    "CREATE TABLE bookings (id bigint PRIMARY KEY, venue int, nights int4range, EXCLUDE USING gist (nights WITH &&, venue WITH =))",
    "CREATE TABLE tours (id int, season int, moves int NOT NULL DEFAULT 0, PRIMARY KEY (id, season)) PARTITION BY LIST (season)",
    *(f"CREATE TABLE tours_{season} PARTITION OF tours FOR VALUES IN ({season})" for season in range(3)),
    f"INSERT INTO tours SELECT generate_series(0, {TOURS - 1}), 0",
    "CREATE TABLE contracts (id int PRIMARY KEY, is_open bool)", "INSERT INTO contracts SELECT n, n < 2 FROM generate_series(0, 3) n",
    "CREATE USER promoter", "GRANT SELECT ON contracts TO promoter", "ALTER TABLE contracts ENABLE ROW LEVEL SECURITY",
    "CREATE POLICY open ON contracts USING (is_open OR current_user <> 'promoter')",
]]
FINAL = dict(bookings=(MAIN, "SELECT venue, lower(nights), upper(nights), id FROM bookings"), tours=(MAIN, "SELECT id, season, moves FROM tours"))
ERRORS = dict(book=["23P01"])


async def book(c):
    venue, night = c.random.randrange(VENUES), c.random.randrange(20)
    async with c.operation("book", venue=venue) as op:
        await c.simple("BEGIN")
        if c.random.random() < 0.3:
            op["cancelled"] = [id for [id] in await c.run("DELETE FROM bookings WHERE venue = $1 RETURNING id", venue)]
        else:
            op["nights"] = [night, night + c.random.randint(1, 10)]
            await c.run("INSERT INTO bookings VALUES ($1, $2, int4range($3, $4))", op["id"], venue, *op["nights"])
            await c.rest(0.03)
        await c.commit()
    await c.rest(0.1)


async def move(c):
    async with c.operation("tour", tour=c.random.randrange(TOURS)) as op:
        await c.simple("BEGIN")
        op["moved"] = await c.changed("UPDATE tours SET season = (season + 1) % 3, moves = moves + 1 WHERE id = $1", op["tour"])
        await c.run("UPDATE contracts SET is_open = NOT is_open WHERE id IN ($1, $1 + 2)", op["tour"] % 2)
        if c.random.random() < 0.1:
            raise Rollback
        await c.commit()
    await c.rest(0.15)


async def inspect(c):
    promoter = c.helper("promoter", 1, user="promoter")
    async with c.operation("calendar") as op:
        op["nights"] = await c.read("SELECT lower(nights), upper(nights) FROM bookings WHERE venue = $1", c.random.randrange(VENUES))
        op["tours"] = await c.read("SELECT id FROM tours WHERE id = ANY ($1)", list(range(TOURS)))
    async with promoter.operation("contracts", lone=True) as op:
        op["seen"] = await promoter.read("SELECT is_open FROM contracts WHERE id IN (0, 1, 2, 3)")
    await c.rest(0.15)


JOBS = [(0, book, ()), (1, book, ()), (2, book, ()), (0, move, ()), (1, move, ()), (2, inspect, ())]


def overlap(stays):
    return any(one[1] > other[0] for one, other in pairwise(sorted(stays)))


def judge(j):
    for op in j.ok("calendar"):
        j.require("D170", not overlap(op["nights"]), "a reader saw a venue booked twice", op)
        j.require("D171", sorted(op["tours"]) == [[id] for id in range(TOURS)], "a reader saw a tour twice, or not at all", op)
    for venue in range(VENUES):
        j.require("D170", not overlap(row[1:3] for row in j.final["bookings"] if row[0] == venue), "a venue is booked twice")
    books = j.committed("book")
    cancelled = {id for op in books for id in op.get("cancelled", [])}
    j.same("D170", "bookings", ((op["venue"], *op["nights"], op["id"]) for op in books if "nights" in op and op["id"] not in cancelled))
    for op in j.committed("tour"):
        j.require("D171", op["moved"] == 1, "an update missed a tour that was moving", op)
    moves = Counter(op["tour"] for op in j.committed("tour"))
    j.same("D171", "tours", ((id, moves[id] % 3, moves[id]) for id in range(TOURS)))
    for op in j.ok("contracts"):
        j.require("D172", op["seen"] == [[True], [True]], "a role saw other rows than its policy allows", op)


PLANTS = [("D170", "a double booking", lambda r: ok(r, "calendar").update(nights=[[1, 3], [2, 4]])),
          ("D171", "a row in two partitions", lambda r: ok(r, "calendar")["tours"].append([0])),
          ("D171", "a move is lost", lambda r: change(r, "tours", lambda rows: [[id, season, 0] for id, season, _ in rows])),
          ("D172", "a hidden row is shown", lambda r: ok(r, "contracts")["seen"].append([False]))]
