"""Default sequences, drawn from in every way and at every gateway. A number must exceed all that were returned before it was asked for."""
import itertools
from time import monotonic as now

from clients import COMMITTED, MAIN
from records import Running, change, grouped, ok, tables

NAP = 0.05  # seconds that a routine sleeps between two draws
IDS = {MAIN: "bigserial", COMMITTED: "bigint GENERATED ALWAYS AS IDENTITY"}
NEXT, INSERT = "nextval('vouchers_id_seq')", "INSERT INTO vouchers (op, line)"
SCHEMA = [(database, text) for database, id in IDS.items() for text in [
    f"CREATE TABLE vouchers (id {id} PRIMARY KEY, op bigint NOT NULL, line int NOT NULL)",
    f"""CREATE FUNCTION voucher_numbers(count int, nap float8) RETURNS bigint[] LANGUAGE plpgsql AS $$ DECLARE numbers bigint[]; BEGIN
        FOR n IN 1..count LOOP numbers := numbers || {NEXT}; END LOOP;
        IF nap > 0 THEN PERFORM pg_sleep(nap); END IF;
        RETURN numbers || {NEXT}; END $$""",
]] + [(MAIN, "CREATE SEQUENCE unshared")]
FINAL, ERRORS = {f"vouchers in {database}": (database, "SELECT op, line, id FROM vouchers") for database in IDS}, {}


async def note_draw(c, rows):
    """Records one statement's numbers, with the times between which they were drawn."""
    began = now()
    numbers = [int(number) for number, in await rows]
    c.op["draws"].append([began, now(), numbers])


async def by_nextval(c, count):
    await note_draw(c, c.run(f"SELECT {NEXT}") if count == 1 else c.run(f"SELECT {NEXT} FROM generate_series(1, $1::int)", count))


async def by_values(c, count):
    """Without RETURNING, only the final table tells the numbers."""
    text = f"{INSERT} VALUES " + ", ".join(f"($1, {line})" for line in range(count))
    c.op.update(rows=count, lone=True)
    if c.random.random() < 0.5:
        await note_draw(c, c.run(text + " RETURNING id", c.op["id"], commits=True))
    else:
        await c.run(text, c.op["id"], commits=True)


async def by_lone_insert(c, _count):
    await by_values(c, 1)


async def by_insert_select(c, count):
    c.op.update(rows=count, lone=True)
    await note_draw(c, c.run(f"{INSERT} SELECT $1, n FROM generate_series(1, $2::int) n RETURNING id", c.op["id"], count, commits=True))


async def by_copy(c, count):
    async def lines():
        yield "".join(f"{c.op['id']}\t{line}\n" for line in range(count)).encode()

    c.op["rows"], c.may_commit = count, True
    await c.copy("COPY vouchers", c.connection.copy_to_table("vouchers", source=lines(), columns=["op", "line"]))


async def by_transaction(c, count):
    """Others draw between its statements, and after its snapshot."""
    c.op["rows"] = count + 2
    await c.simple(c.random.choice(["BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ"]))
    await note_draw(c, c.run(f"{INSERT} VALUES ($1, 0) RETURNING id", c.op["id"]))
    await c.rest(0.02)
    await note_draw(c, c.run(f"{INSERT} SELECT $1, n FROM generate_series(1, $2::int) n RETURNING id", c.op["id"], count))
    await c.rest(0.02)
    await note_draw(c, c.run(f"{INSERT} VALUES ($1, $2) RETURNING id", c.op["id"], count + 1))
    await c.commit()


async def by_routine(c, count):
    """Its last number is drawn after its sleep, and so at least that long after it was called."""
    began, nap = now(), c.random.choice([0, NAP])
    [[numbers]] = await c.run("SELECT voucher_numbers($1, $2)", count, nap)
    c.op["draws"] += [[began, now(), numbers[:-1]], [began + nap, now(), numbers[-1:]]]


async def by_pipeline(c, count):
    async def rows(lines, **options):
        answers = await c.pipeline([f"{INSERT} VALUES ({c.op['id']}, {line}) RETURNING id" for line in lines], **options)
        return [row for _, rows in answers for row in rows]

    lines = range(min(count, 5) + 1)
    c.op["rows"], flushed = len(lines), c.random.choice([0, 1])
    if flushed:
        await note_draw(c, rows(lines[:flushed], sync=False))
        await c.rest(0.02)
    await note_draw(c, rows(lines[flushed:], commits=True))


WAYS = {way.__name__[3:]: way for way in (by_nextval, by_lone_insert, by_values, by_insert_select, by_copy, by_transaction, by_routine, by_pipeline)}


async def draw_ids(c, database, steps):
    """Each draw begins the instant that the one before has returned. A client with one step stays at its gateway, and so goes on while others are down."""
    for step in c.random.sample(range(steps), steps):
        way = c.random.choice(list(WAYS))
        drawer = c.helper("drawer", step, wire=way == "pipeline", database=database)
        async with drawer.operation("serial", database=database, way=way, draws=[], rows=0):
            await WAYS[way](drawer, c.random.choice([1, 2, 5, 40]))
    if c.random.random() < 0.1:
        reader = c.helper("drawer", 0, wire=False, database=database)
        async with reader.operation("last-value", database=database) as op:
            [[op["number"]]] = await reader.run("SELECT last_value FROM vouchers_id_seq")
    await c.rest(0.06 * steps)


async def draw_alone(c):
    drawer = c.helper("drawer", c.random.randrange(3))
    async with drawer.operation("unshared") as op:
        op["numbers"] = [number for number, in await drawer.run("SELECT nextval('unshared') FROM generate_series(1, $1::int)", c.random.choice([1, 1, 5]))]
    await c.rest(0.2)


JOBS = [(g, draw_ids, (MAIN, 1)) for g in range(3)] + [(0, draw_ids, (MAIN, 3)), (1, draw_ids, (COMMITTED, 3)), (2, draw_ids, (COMMITTED, 1))]
JOBS += [(0, draw_alone, ())]


def judge_sequence(j, database):
    ops, stored, draws = [op for op in j.record["serial"] if op["database"] == database], grouped(j.final[f"vouchers in {database}"], lambda row: row[0]), []
    for op in ops:
        ids, told = [id for _, _, id in stored[op["id"]]], [number for _, _, numbers in op["draws"] for number in numbers]
        promise, counts = dict(ok=("B2", [op["rows"]]), failed=("D4", [0]), doubt=("B9", [0, op["rows"]]))[op["outcome"]]
        j.require(promise, len(ids) in counts, f"{len(ids)} of its {op['rows']} vouchers are there", op)
        j.require("D90", not ids or ids[:len(told)] == told, f"its vouchers have other ids than it was told: {ids[:5]}", op)
        j.require("D135", all(a < b for a, b in itertools.pairwise(ids or told)), "one transaction's numbers do not rise", op)
        draws += [(*draw, op) for draw in op["draws"]]
        if untold := ids[len(told):]:  # A request that is in doubt may have run at any later time.
            draws.append((op["t0"], op["t1"] if op["outcome"] == "ok" else float("inf"), untold, op))
    highest, first = Running((t1, max(numbers)) for _, t1, numbers, _ in draws), {}
    for _, _, numbers, op in draws:
        for number in numbers:
            j.require("D32", number not in first, f"a sequence gave {number} twice", op, first.get(number, {}))
            first[number] = op
    for t0, _, numbers, op in draws:
        floor = highest.before(t0)
        j.require("D135", min(numbers) > floor, f"{op['way']} got {min(numbers)} after {floor} had been returned", op, first.get(floor, {}))
    looks = [op for op in j.ok("last-value") if op["database"] == database]
    for op in looks:
        floor = highest.before(op["t0"])
        j.require("D136", op["number"] >= floor, f"last_value was {op['number']} after {floor} had been returned", op, first.get(floor, {}))
    shown = Running((op["t1"], op["number"]) for op in looks if op["number"] > 1)  # An unused sequence shows 1 too.
    for t0, _, numbers, op in draws:
        j.require("D136", min(numbers) > shown.before(t0), f"{op['way']} got {min(numbers)} after last_value had been {shown.before(t0)}", op)


def judge(j):
    for database in IDS:
        judge_sequence(j, database)
    for one, later in itertools.pairwise(j.ok("unshared")):
        j.require("D135", later["numbers"][0] > one["numbers"][-1], "a lone client's later number was not greater", later, one)
    for one, later in itertools.pairwise(j.record["unshared"]):
        if one["outcome"] == later["outcome"] == "ok" and j.weather(dict(t0=one["t0"], t1=later["t1"])) == "quiet":
            numbers = one["numbers"][-1:] + later["numbers"]
            j.require("D136", all(a + 1 == b for a, b in itertools.pairwise(numbers)), f"with no fault, a lone client got {numbers}", later, one)


def too_low(way, is_told=True):
    """Lowers one operation's first number to one that nobody got, in its answer and in the table alike. Only the order of time is then broken."""
    def plant(record):
        op = ok(record, "serial", lambda op: op["way"] == way and op["database"] == MAIN and bool(op["draws"]) == is_told)
        if is_told:
            op["draws"][0][2][0] = 0
        for state in tables(record):
            for row in [row for row in state[f"vouchers in {MAIN}"] if row[0] == op["id"]][:1]:
                row[2] = 0
    return plant


def batch_outlasts_a_pause(record):
    """Somebody's number is returned between two draws of another, which stay consecutive."""
    common = dict(kind="serial", database=MAIN, way="routine", rows=0, outcome="ok", t0=1e9, t1=1e9 + 5)
    record["serial"] += [dict(common, id=1, draws=[[1e9, 1e9 + 5, [10**9]], [1e9 + 4, 1e9 + 5, [10**9 + 1]]]),
                         dict(common, id=2, draws=[[1e9 + 2, 1e9 + 3, [10**9 + 2]]])]


def skips_a_number(record):
    record["unshared"] += [dict(kind="unshared", id=n, outcome="ok", t0=1e9 + n, t1=1e9 + n, numbers=[10**9 + n]) for n in (1, 3)]


PLANTS = [("D135", f"an id falls, by {way}", too_low(way, is_told=way != "copy")) for way in WAYS] + [
    ("D135", "an id falls that only its table shows", too_low("lone_insert", is_told=False)),
    ("D135", "a batch outlasts a sleep", batch_outlasts_a_pause),
    ("D135", "a statement's ids fall", lambda r: ok(r, "serial", lambda op: op["way"] == "nextval" and op["draws"][0][2][1:])["draws"][0][2].reverse()),
    ("D135", "a lone client's number falls", lambda r: ok(r, "unshared").update(numbers=[0])),
    ("D136", "last_value is behind", lambda r: ok(r, "last-value").update(number=1)),
    ("D136", "last_value is ahead", lambda r: next(op for op in r["last-value"] if op["outcome"] == "ok").update(number=10**9)),
    ("D136", "a lone client sees a gap", skips_a_number),
    ("D90", "a row has another id than was told", lambda r: change(r, f"vouchers in {MAIN}", lambda rows: [[op, line, id + 1] for op, line, id in rows])),
    ("B2", "vouchers are lost", lambda r: change(r, f"vouchers in {COMMITTED}", lambda rows: [])),
]
