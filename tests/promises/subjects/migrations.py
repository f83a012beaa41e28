"""Migrations of several statements, rewrites, new indexes and renames, each beside writers of its table."""
import asyncio

from clients import COMMITTED, MAIN
from records import calm, change, ok

ROWS, YEARS = 3000, 7
TABLES = dict(swapped=MAIN, retyped=MAIN, renamed=MAIN, awaited=COMMITTED)
# The third column is named like the number in the index and the generated column, so a careless rename changes both.
COLUMNS = '(id bigint PRIMARY KEY, v int, "2024" int, year int, age int GENERATED ALWAYS AS (year - 2024) STORED)'
SCHEMA = [(database, text) for table, database in TABLES.items() for text in [
    f"CREATE TABLE {table} {COLUMNS}", f"CREATE INDEX ON {table} ((year - 2024))",
    f"INSERT INTO {table} SELECT n, 0, 5, 2024 + n % {YEARS} FROM generate_series(1, {ROWS}) n",
]] + [(MAIN, "CREATE TABLE landlords (id bigint PRIMARY KEY)"), (MAIN, "CREATE TABLE tenants (id bigint PRIMARY KEY, landlord bigint)")]
FINAL = {table: (database, f"SELECT id, v::text::int, age::int FROM {table}") for table, database in TABLES.items()}
FINAL["indexes"] = (MAIN, "SELECT indexname::text FROM pg_indexes WHERE indexname LIKE 'built%'")
ERRORS = {"add-key": ["23503"], "evict": ["23503"]}


async def lodge(c, table, untouched):
    """Adds a row, and deletes or updates an older one. No row is changed twice, so the final state has one explanation."""
    c, old = c.helper("writer", database=TABLES[table]), untouched.pop(c.random.randrange(len(untouched))) if untouched else None
    action = c.random.choice(["delete"] * 9 + ["update"]) if old else None
    async with c.operation("lodge", table=table, old=old, action=action, marked=True) as op:
        id, ending = op["id"], c.random.choice(["; COMMIT", ""])
        first = {"delete": f"DELETE FROM {table} WHERE id = {old};", "update": f"UPDATE {table} SET v = '7' WHERE id = {old};", None: ""}[action]
        await c.simple(f"BEGIN; {first} INSERT INTO {table} VALUES ({id}, '3', 5, {2024 + id % YEARS}); INSERT INTO marks VALUES ({id}){ending}", commits=bool(ending))
        if not ending:
            await c.commit(mark=False)
    untouched += [id] if op["outcome"] == "ok" else [old] * (op["outcome"] == "failed" and old is not None)
    await c.rest(0.4 if table == "swapped" else 0.1)


async def survey(c):
    table, age = c.random.choice(list(TABLES)), c.random.randrange(YEARS)
    c = c.helper("surveyor", database=TABLES[table])
    async with c.operation("survey", table=table) as op:
        [op["counts"]] = await c.once(f"SELECT (SELECT count(*) FROM {table} WHERE year - 2024 = {age}), (SELECT count(*) FROM {table} WHERE id % {YEARS} = {age}),"
                                      f" (SELECT count(*) FROM {table} WHERE age = {age})")
    await c.rest(0.3)


async def swap(c):
    async with c.operation("migrate", step="swap"):
        await c.simple("BEGIN")
        for text in ["ALTER TABLE swapped RENAME TO old_swapped", f"CREATE TABLE swapped {COLUMNS}", "CREATE INDEX ON swapped ((year - 2024))",
                     'INSERT INTO swapped SELECT id, v, "2024", year FROM old_swapped', "DROP TABLE old_swapped"]:
            await c.simple(text)
        await c.commit()
    await c.rest(2)


async def rewrite(c, table):
    c, step = c.helper("migrator", database=TABLES[table]), c.random.choice(["text", "int", "bigint", "index"])
    async with c.operation("migrate", step=step, table=table) as op:
        await c.simple(f"CREATE INDEX built{op['id']} ON {table} ((year - 2024), id)" if step == "index" else f"ALTER TABLE {table} ALTER v TYPE {step} USING v::{step}", commits=True)
    while step == "index" and op["outcome"] != "failed" and not c.worker.is_over():
        await c.rest(1)
        async with c.operation("migrate", step="drop", table=table) as drop:
            await c.simple(f"DROP INDEX IF EXISTS built{op['id']}", commits=True)
        if drop["outcome"] == "ok":
            break
    await c.rest(2.5)


async def rename(c):
    """Another gateway must know the new name the instant that it is acknowledged."""
    ask = "SELECT attname::text FROM pg_attribute WHERE attrelid = 'renamed'::regclass AND attnum = 3"
    async with c.operation("migrate", step="rename") as op:
        await c.simple("BEGIN")
        [[old]] = await c.once(ask)
        op["name"] = "sales" if old == "2024" else "2024"
        await c.simple(f'ALTER TABLE renamed RENAME "{old}" TO "{op["name"]}"')
        await c.commit()
    if op["outcome"] == "ok":
        other = c.helper("reader", c.random.choice([1, 2]))
        async with other.operation("renamed", wanted=op["name"]) as read:
            [[read["name"]]] = await other.once(ask)
    await c.rest(1.5)


async def add_a_key(c):
    """Adds a foreign key in a block, while a rival deletes the parent."""
    async def add():
        async with c.operation("add-key"):
            await c.simple("BEGIN; ALTER TABLE tenants ADD CONSTRAINT let FOREIGN KEY (landlord) REFERENCES landlords")
            await c.rest(0.03)
            await c.commit()

    async def evict():
        await c.rest(0.03)
        async with rival.operation("evict"):
            await rival.simple(f"DELETE FROM landlords WHERE id = {op['id']}", commits=True)

    rival = c.helper("rival", 1)
    async with c.operation("migrate", step="let") as op:
        await c.simple(f"ALTER TABLE tenants DROP CONSTRAINT IF EXISTS let; DELETE FROM tenants; INSERT INTO landlords VALUES ({op['id']});"
                       f" INSERT INTO tenants VALUES ({op['id']}, {op['id']})", commits=True)
    if op["outcome"] == "ok":
        await asyncio.gather(add(), evict())
        async with c.operation("orphans") as op:
            [[op["keys"], op["orphans"]]] = await c.once("SELECT (SELECT count(*) FROM pg_constraint WHERE conname = 'let' AND convalidated),"
                                                         " (SELECT count(*) FROM tenants WHERE landlord NOT IN (SELECT id FROM landlords))")
    await c.rest(1.5)


JOBS = ([(n + g, lodge, (table, list(range(1 + g, ROWS + 1, 2)))) for n, table in enumerate(TABLES) for g in range(2)]
        + [(0, survey, ()), (2, swap, ()), (0, rewrite, ("retyped",)), (1, rewrite, ("awaited",)), (1, rename, ()), (2, add_a_key, ())])


def judge(j):
    for table in TABLES:
        values = dict.fromkeys(range(1, ROWS + 1), 0)
        ops = [op for op in j.committed("lodge") if op["table"] == table]
        values.update({op["id"]: 3 for op in ops} | {op["old"]: 7 for op in ops if op["action"] == "update"})
        gone = {op["old"] for op in ops if op["action"] == "delete"}
        j.same(dict(swapped="D51", renamed="D98").get(table, "D53"), table, ((id, v, id % YEARS) for id, v in values.items() if id not in gone))
    for op in j.ok("survey"):
        j.require("D98" if op["table"] == "renamed" else "D53", len(set(op["counts"])) == 1, "an index, a scan and a generated column disagree", op)
    for op in j.ok("renamed"):
        j.require("D51", op["name"] == op["wanted"], "a column had its old name after the rename was acknowledged", op)
    for op in j.ok("orphans"):
        j.require("D32", not (op["keys"] and op["orphans"]), "an orphan under a valid foreign key", op)
    indexes = {name for name, in j.final["indexes"]}
    for op in j.record["migrate"]:
        if op["step"] == "index" and op["outcome"] == "failed":
            j.require("D4", f"built{op['id']}" not in indexes, "CREATE INDEX was reported as failed, and the index is there", op)
        if op["step"] in ("rename", "text", "int", "bigint", "index") and j.weather(op) == "quiet":
            j.require("D52" if op["step"] == "rename" else "D36", op["outcome"] == "ok", f"a change of schema ({op['step']}) failed with no fault: {op.get('message')}", op)


def failed_index(record):
    record["migrate"].append(dict(kind="migrate", id=1, step="index", outcome="failed", code="rollback", t0=0, t1=1))
    change(record, "indexes", lambda rows: rows + [["built1"]])


PLANTS = [("D51", "a migration loses a row", lambda r: change(r, "swapped", lambda rows: rows[:-1])),
          ("D53", "a rewrite brings a row back", lambda r: change(r, "retyped", lambda rows: rows + [[ok(r, "lodge", lambda op: op["action"] == "delete" and op["table"] == "retyped")["old"], 0, 0]])),
          ("D53", "an index misses a row", lambda r: ok(r, "survey", lambda op: op["table"] == "retyped").update(counts=[1, 2, 2])),
          ("D98", "a rename changes a generated column", lambda r: change(r, "renamed", lambda rows: [[id, v, 2025] for id, v, _ in rows])),
          ("D51", "a stale catalog", lambda r: ok(r, "renamed").update(name="planted")),
          ("D32", "an orphan under a new key", lambda r: ok(r, "orphans").update(keys=1, orphans=1)),
          ("D4", "an index that failed is there", failed_index),
          ("D52", "a rename fails with no rival", lambda r: ok(calm(r), "migrate", lambda op: op["step"] == "rename").update(outcome="failed"))]
