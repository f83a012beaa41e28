"""One table that is read through inverted, covering and descending indexes, while its rows change and take deltas with stamps."""
from collections import Counter

from clients import MAIN, Rollback
from records import Running, change, grouped, ok

ROWS, SHELVES = 600, 40
SCHEMA = [(MAIN, text) for text in [
    "CREATE EXTENSION pg_trgm",
    "CREATE TABLE listings (id int PRIMARY KEY, shelf int NOT NULL, writer bigint NOT NULL, title text, tags int[], facts jsonb,"
    " views bigint NOT NULL DEFAULT 0, viewed timestamptz)",
    f"INSERT INTO listings SELECT n, s, 0, md5(s::text), ARRAY[s], jsonb_build_object('shelf', s) FROM (SELECT n, n % {SHELVES} AS s"
    f" FROM generate_series(0, {ROWS - 1}) n) AS numbers",
    "CREATE INDEX ON listings (shelf DESC) INCLUDE (writer)", "CREATE INDEX ON listings USING gin (to_tsvector('simple', title))",
    "CREATE INDEX ON listings USING gin (title gin_trgm_ops)", "CREATE INDEX ON listings USING gin (tags)", "CREATE INDEX ON listings USING gin (facts)",
]]
FINAL, ERRORS = dict(listings=(MAIN, "SELECT id, views, viewed IS NOT NULL FROM listings")), {}
WAYS = dict(scan="shelf + 0 = $1", covering="shelf = $1", words="to_tsvector('simple', title) @@ plainto_tsquery('simple', md5($1::int::text))",
            trigrams="title LIKE '%' || left(md5($1::int::text), 8) || '%'", array="tags @> ARRAY[$1::int]", json="facts @> jsonb_build_object('shelf', $1::int)")


async def search(c, way, shelf):
    return sorted(await c.read(f"SELECT id, writer FROM listings WHERE {WAYS[way]}", shelf))


async def reshelve(c, parity):
    """Only this client moves rows of its parity, so another gateway must find the row where it was put."""
    row, shelf = c.random.randrange(parity, ROWS, 2), c.random.randrange(SHELVES)
    async with c.operation("reshelve", row=row) as op:
        await c.simple("BEGIN")
        await c.run("UPDATE listings SET shelf = $2, writer = $3, title = md5($2::int::text), tags = ARRAY[$2::int],"
                    " facts = jsonb_build_object('shelf', $2::int) WHERE id = $1", row, shelf, op["id"])
        if c.random.random() < 0.1:
            raise Rollback
        await c.commit()
    if op["outcome"] == "ok":
        other = c.helper("seeker", 1)
        async with other.operation("seek", way=c.random.choice(list(WAYS)), wanted=[row, op["id"]], lone=True) as seek:
            seek["found"] = await search(other, seek["way"], shelf)
    await c.rest(0.1)


async def compare(c):
    async with c.operation("compare", shelf=c.random.randrange(SHELVES), found={}) as op:
        await c.simple("BEGIN ISOLATION LEVEL REPEATABLE READ")
        for way in c.random.sample(list(WAYS), 3):
            op["found"][way] = await search(c, way, op["shelf"])
        await c.commit(mark=False)
    await c.rest(0.15)


async def view(c):
    row, other = c.random.randrange(3), c.helper("tally", 1)
    async with c.operation("view", row=row):
        await c.simple("BEGIN")
        await c.run("UPDATE listings SET views = views + 1, viewed = now() WHERE id = $1", row)
        await c.commit()
    async with other.operation("views", row=row, lone=True) as op:
        [[op["views"], op["stamped"]]] = await other.read("SELECT views, viewed IS NOT NULL FROM listings WHERE id = $1", row)
    await c.rest(0.08)


JOBS = [(0, reshelve, (0,)), (1, reshelve, (1,)), (2, compare, ()), (1, view, ()), (2, view, ())]


def judge(j):
    for op in j.ok("seek"):
        j.require("D149", op["wanted"] in op["found"], f"a search by {op['way']} missed a row that had been acknowledged", op)
    for op in j.record["compare"]:
        answers = list(op["found"].values())
        j.require("D149", all(one == answers[0] for one in answers), "two indexes disagree at one snapshot", op)
        j.require("D149", all(writer == 0 or writer in j.marks for one in answers for _, writer in one), "an index shows a write that never committed", op)
    views, tallies = j.committed("view"), grouped(j.ok("views"), lambda op: op["row"])
    for row, ops in grouped(views, lambda op: op["row"]).items():
        least = Running(((op["t1"], 1) for op in ops if op["outcome"] == "ok"), int.__add__)
        most = Running(((op["commit_sent"], 1) for op in ops), int.__add__)
        for op in tallies[row]:
            j.require("D150", least.before(op["t0"]) <= op["views"] <= most.before(op["t1"]), "a counter with a stamp is stale, or ahead", op)
            j.require("D150", op["stamped"] == (op["views"] > 0), "a delta is there without its stamp, or a stamp without its delta", op)
    counts = Counter(op["row"] for op in views)
    j.same("D150", "listings", ((row, counts[row], counts[row] > 0) for row in range(ROWS)))


PLANTS = [("D149", "an index misses a new row", lambda r: ok(r, "seek").update(found=[])),
          ("D149", "an index keeps an old entry", lambda r: ok(r, "compare")["found"].update(other=[[ROWS, 0]])),
          ("D150", "a stamped counter is stale", lambda r: ok(r, "views").update(views=1)),
          ("D150", "a stamp is lost", lambda r: change(r, "listings", lambda rows: [[id, views, False] for id, views, _ in rows]))]
