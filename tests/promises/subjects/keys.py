"""Upserts, cascades and a check of two columns, with rivals at every gateway and in both kinds of database."""
from clients import COMMITTED, MAIN
from records import calm, change, grouped, ok

DATABASES, FAMILIES = [MAIN, COMMITTED], 3000
SCHEMA = [(database, text) for database in DATABASES for text in [
    "CREATE TABLE scores (id int PRIMARY KEY, tag int UNIQUE, n int NOT NULL)",
    "CREATE TABLE families (id int PRIMARY KEY, code int UNIQUE)",
    f"INSERT INTO families SELECT n, nullif(n % 2, 0) * n FROM generate_series(0, {FAMILIES - 1}) n",
    "CREATE TABLE kin (id bigint PRIMARY KEY, family int NOT NULL REFERENCES families ON DELETE CASCADE, code int REFERENCES families (code) ON DELETE SET NULL)",
    "CREATE INDEX ON kin (family)", "CREATE INDEX ON kin (code)",
    "CREATE TABLE pets (id bigint PRIMARY KEY REFERENCES kin ON DELETE CASCADE)",
    "CREATE TABLE pairs (id int PRIMARY KEY, a int NOT NULL, b int NOT NULL, CHECK (a + b BETWEEN 0 AND 6))",
    "INSERT INTO pairs VALUES (0, 2, 2)",
]]
FINAL = {f"{table} in {database}": (database, f"SELECT {columns} FROM {table}") for database in DATABASES
         for table, columns in dict(scores="id, n", families="id", kin="id, family", pets="id", pairs="a, b").items()}
ERRORS = dict(upsert=["23505"], adopt=["23503"], lean=["23514"])
UPSERTS = {"by-key": "INSERT INTO scores VALUES ({key}, NULL, 1) ON CONFLICT (id) DO UPDATE SET n = scores.n + 1 RETURNING n",
           "by-tag": "INSERT INTO scores VALUES ({key}, {key}, 1) ON CONFLICT (tag) DO UPDATE SET n = scores.n + 1 RETURNING n",
           "plain": "INSERT INTO scores VALUES ({key}, {key}, 1) RETURNING n"}


async def upsert(c, database):
    """Everybody wants the same key in the same way, and both move on with the time."""
    key = c.worker.tick(1.5)
    way = list(UPSERTS)[key % len(UPSERTS)]
    async with c.operation("upsert", database=database, key=key, way=way) as op:
        await c.simple("BEGIN")
        [[op["n"]]] = await c.once(UPSERTS[way].format(key=key))
        await c.rest(0.03)
        await c.commit()


async def adopt_or_disown(c, database):
    """Only the families with even numbers are deleted. Their code is NULL, so that must leave all other rows alone."""
    family = c.worker.tick(1) % FAMILIES
    is_deleting = family % 2 == 0 and c.random.random() < 0.4
    async with c.operation("disown" if is_deleting else "adopt", database=database, family=family) as op:
        await c.simple("BEGIN")
        await c.simple(f"DELETE FROM families WHERE id = {family}" if is_deleting else
                       f"INSERT INTO kin VALUES ({op['id']}, {family}, {family if family % 2 else 'NULL'}); INSERT INTO pets VALUES ({op['id']})")
        await c.rest(0.03)
        await c.commit()


async def lean(c, database):
    """Changes one of two columns whose sum is bounded."""
    column, by = c.random.choice("ab"), c.random.choice([-3, -2, 2, 3])
    async with c.operation("lean", database=database, column=column, by=by) as op:
        await c.simple(f"BEGIN; UPDATE pairs SET {column} = {column} + {by} WHERE id = 0")
        await c.rest(0.03)
        await c.commit()
    async with c.operation("pair") as op:
        [[op["sum"]]] = await c.read("SELECT a + b FROM pairs")


async def race_for_a_key(c, database):
    await c.random.choice([upsert, adopt_or_disown, lean])(c.helper("racer", database=database), database)
    await c.rest(0.08)


JOBS = [(g, race_for_a_key, (database,)) for g in range(3) for database in DATABASES]


def judge_upserts(j, database, committed):
    winners = grouped(committed("upsert"), lambda op: op["key"])
    j.same("B4", f"scores in {database}", ((key, len(ops)) for key, ops in winners.items()))
    for ops in winners.values():
        j.require("B4", sorted(op["n"] for op in ops) == list(range(1, len(ops) + 1)), "upserts of one key were told the same count", *ops)
    for op in j.record["upsert"]:
        if op["database"] == database and op.get("code") == "23505":
            has_rival = any(one["commit_sent"] < op["t1"] for one in winners.get(op["key"], []))
            j.require("D31", op["way"] == "plain" and has_rival, f"an insert ({op['way']}) was refused wrongly", op)
            j.require("D39", database == MAIN or not op["committing"], "a duplicate was refused only at its commit", op)


def judge_families(j, database, committed):
    gone = grouped(committed("disown"), lambda op: op["family"])
    kin = [op for op in committed("adopt") if op["family"] not in gone]
    j.same("D32", f"families in {database}", ((id,) for id in range(FAMILIES) if id not in gone))
    j.same("D32", f"kin in {database}", ((op["id"], op["family"]) for op in kin))
    j.same("D32", f"pets in {database}", ((op["id"],) for op in kin))
    for op in j.record["adopt"]:
        if op["database"] == database and op.get("code") == "23503":
            j.require("D32", any(one["commit_sent"] < op["t1"] for one in gone.get(op["family"], [])), "a child was refused although its parent was there", op)


def judge(j):
    for database in DATABASES:
        def committed(kind):
            return [op for op in j.committed(kind) if op["database"] == database]

        judge_upserts(j, database, committed)
        judge_families(j, database, committed)
        j.same("B4", f"pairs in {database}", [tuple(2 + sum(op["by"] for op in committed("lean") if op["column"] == column) for column in "ab")])
    for op in j.ok("pair"):
        j.require("D31", 0 <= op["sum"] <= 6, "a check of two columns does not hold", op)
    for op in j.record["upsert"] + j.record["adopt"] + j.record["disown"] + j.record["lean"]:
        if op["database"] == COMMITTED and j.weather(op) == "quiet":
            j.require("D39", op.get("code") not in ("40001", "40P01"), f"{op['kind']} got {op.get('code')} with no fault: {op.get('message')}", op)


def refuse(kind, code, test=lambda op: True, **fields):
    return lambda r: r[kind].append(ok(calm(r), kind, test) | dict(id=1, marked=False, outcome="failed", code=code, message="planted", committing=True, **fields))


PLANTS = [("B4", "an upsert is lost", lambda r: change(r, f"scores in {MAIN}", lambda rows: rows[1:])),
          ("B4", "two upserts get one count", lambda r: ok(r, "upsert").update(n=0)),
          ("D31", "an upsert is refused", refuse("upsert", "23505", way="by-key")),
          ("D39", "a duplicate is refused late", refuse("upsert", "23505", database=COMMITTED)),
          ("D39", "a cascade gets 40001", refuse("disown", "40001", database=COMMITTED)),
          ("D32", "a cascade leaves a row", lambda r: change(r, f"pets in {COMMITTED}", lambda rows: rows + [[1]])),
          ("D32", "a child is refused wrongly", refuse("adopt", "23503", family=1)),
          ("D31", "two columns pass their check", lambda r: ok(r, "pair").update(sum=-1))]
