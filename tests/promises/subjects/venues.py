"""Bookings under an exclusion constraint, tours that move between partitions, and contracts that a policy hides, in both databases."""
from collections import Counter
from itertools import pairwise

from clients import COMMITTED, MAIN, Rollback
from records import change, grouped, ok

VENUES, TOURS = 3, 12
DATABASES = [MAIN, COMMITTED]
SCHEMA = [(MAIN, "CREATE USER promoter")] + [(database, text) for database in DATABASES for text in [
    "CREATE EXTENSION btree_gist",
    "CREATE TABLE bookings (id bigint PRIMARY KEY, venue int, nights int4range, EXCLUDE USING gist (nights WITH &&, venue WITH =))",
    "CREATE TABLE tours (id int, season int, moves int NOT NULL DEFAULT 0, PRIMARY KEY (id, season)) PARTITION BY LIST (season)",
    *(f"CREATE TABLE tours_{season} PARTITION OF tours FOR VALUES IN ({season})" for season in range(3)),
    f"INSERT INTO tours SELECT generate_series(0, {TOURS - 1}), 0",
    "CREATE TABLE contracts (id int PRIMARY KEY, is_open bool)", "INSERT INTO contracts SELECT n, n < 2 FROM generate_series(0, 3) n",
    "GRANT SELECT ON contracts TO promoter", "ALTER TABLE contracts ENABLE ROW LEVEL SECURITY",
    "CREATE POLICY open ON contracts USING (is_open OR current_user <> 'promoter')",
]]
FINAL = {f"{database}_{table}": (database, f"SELECT {columns} FROM {table}")
         for database in DATABASES for table, columns in dict(bookings="venue, lower(nights), upper(nights), id", tours="id, season, moves").items()}
ERRORS = dict(book=["23P01"])


async def book(client, database):
    c = client.helper("booker", database=database)
    venue, night = c.random.randrange(VENUES), c.random.randrange(20)
    async with c.operation("book", database=database, venue=venue) as op:
        await c.simple("BEGIN")
        if c.random.random() < 0.3:
            op["cancelled"] = [id for [id] in await c.run("DELETE FROM bookings WHERE venue = $1 RETURNING id", venue)]
        else:
            op["nights"] = [night, night + c.random.randint(1, 10)]
            await c.run("INSERT INTO bookings VALUES ($1, $2, int4range($3, $4))", op["id"], venue, *op["nights"])
            await c.rest(0.03)
        await c.commit()
    await c.rest(0.1)


async def move(client, database):
    c = client.helper("mover", database=database)
    async with c.operation("tour", database=database, tour=c.random.randrange(TOURS)) as op:
        await c.simple("BEGIN")
        op["moved"] = await c.changed("UPDATE tours SET season = (season + 1) % 3, moves = moves + 1 WHERE id = $1", op["tour"])
        await c.run("UPDATE contracts SET is_open = NOT is_open WHERE id IN ($1, $1 + 2)", op["tour"] % 2)
        if c.random.random() < 0.1:
            raise Rollback
        await c.commit()
    await c.rest(0.15)


async def inspect(client, database):
    c, promoter = client.helper("inspector", database=database), client.helper("promoter", 1, database=database, user="promoter")
    async with c.operation("calendar") as op:
        op["nights"] = await c.read("SELECT lower(nights), upper(nights) FROM bookings WHERE venue = $1", c.random.randrange(VENUES))
        op["tours"] = await c.read("SELECT id FROM tours WHERE id = ANY ($1)", list(range(TOURS)))
    async with promoter.operation("contracts", lone=True) as op:
        op["seen"] = await promoter.read("SELECT is_open FROM contracts WHERE id IN (0, 1, 2, 3)")
    await c.rest(0.15)


JOBS = [(gateway, job, (database,)) for database in DATABASES for gateway, job in [(0, book), (1, book), (2, book), (0, move), (1, move), (2, inspect)]]


def overlap(stays):
    return any(one[1] > other[0] for one, other in pairwise(sorted(stays)))


def judge_bookings(j, database):
    table, books = f"{database}_bookings", [op for op in j.committed("book") if op["database"] == database]
    for venue in range(VENUES):
        j.require("D170", not overlap(row[1:3] for row in j.final[table] if row[0] == venue), "a venue is booked twice")
    cancellers = {id: op for op in books for id in op.get("cancelled", [])}
    j.same("D170", table, ((op["venue"], *op["nights"], op["id"]) for op in books if "nights" in op and op["id"] not in cancellers))
    gone = {id: op["t1"] for id, op in cancellers.items() if op["outcome"] == "ok"}
    rivals = grouped((op for op in books if "nights" in op), lambda op: op["venue"])
    for op in j.record["book"]:
        if op["database"] == database and op.get("code") == "23P01":
            present = (one for one in rivals[op["venue"]] if one["commit_sent"] < op["t1"] and gone.get(one["id"], op["t1"]) > op["t0"])
            j.require("D170", any(overlap([one["nights"], op["nights"]]) for one in present), "refused with no booking in its way", op)


def judge_tours(j, database):
    tours = [op for op in j.committed("tour") if op["database"] == database]
    for op in tours:
        j.require("D171", op["moved"] == 1, "an update missed a tour that was moving", op)
    moves = Counter(op["tour"] for op in tours)
    j.same("D171", f"{database}_tours", ((id, moves[id] % 3, moves[id]) for id in range(TOURS)))


def judge(j):
    for op in j.ok("calendar"):
        j.require("D170", not overlap(op["nights"]), "a reader saw a venue booked twice", op)
        j.require("D171", sorted(op["tours"]) == [[id] for id in range(TOURS)], "a reader saw a tour twice, or not at all", op)
    for database in DATABASES:
        judge_bookings(j, database)
        judge_tours(j, database)
    for op in j.ok("contracts"):
        j.require("D172", op["seen"] == [[True], [True]], "a role saw other rows than its policy allows", op)


PLANTS = [("D170", "a double booking", lambda r: ok(r, "calendar").update(nights=[[1, 3], [2, 4]])),
          ("D170", "a needless refusal", lambda r: next(op for op in r["book"] if op.get("code") == "23P01").update(nights=[90, 91])),
          ("D171", "a row in two partitions", lambda r: ok(r, "calendar")["tours"].append([0])),
          ("D171", "a move is lost", lambda r: change(r, f"{MAIN}_tours", lambda rows: [[id, season, 0] for id, season, _ in rows])),
          ("D172", "a hidden row is shown", lambda r: ok(r, "contracts")["seen"].append([False]))]
