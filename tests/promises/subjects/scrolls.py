"""Long rows, which arrive by COPY in pieces of any length and in each format, and are read back at another gateway."""
from hashlib import md5

from clients import BULK_PATIENCE, MAIN
from records import calm, ok

SCHEMA = [(MAIN, "CREATE TABLE scrolls (shelf text, id int, writer bigint NOT NULL, body text NOT NULL, PRIMARY KEY (shelf, id))")]
FINAL, ERRORS = {}, {}
# A shelf, the lengths of its rows, and the seconds of rest. The long row of the second is over half of what a row may be, and with its followers over all of it.
LONG, HUGE = ("long", [700_000, 10, 300_000, 70_000], 2), ("huge", [40_000_000] + [1_000_000] * 30, 20)
FORMATS = dict(text=lambda row: "\t".join(str(cell).replace("\\", "\\\\").replace("\n", "\\n") for cell in row) + "\n",
               csv=lambda row: ",".join('"' + str(cell).replace('"', '""') + '"' for cell in row) + "\n", binary=None)


async def copy_scrolls(c, kind):
    async def pieces():
        data, at = "".join(map(FORMATS[op["format"]], rows)).encode(), 0
        while at < len(data):
            size = c.random.choice([1, 100, 8191, 65_536, 500_000])
            yield data[at:at + size]
            at += size

    (shelf, lengths, rest), reader = kind, c.helper("reader", 1)
    if kind == HUGE:
        c.patience = reader.patience = BULK_PATIENCE
    async with c.operation("scrolls", shelf=shelf, format=c.random.choice(list(FORMATS))) as op:
        line = f'{op["id"]} é "quoted", \\.\n'.ljust(250, "x")
        rows = [(shelf, id, op["id"], line * (length // len(line) + 1)) for id, length in enumerate(lengths)]
        op["rows"] = [[op["id"], md5(row[3].encode()).hexdigest()] for row in rows]
        await c.simple(f"BEGIN; DELETE FROM scrolls WHERE shelf = '{shelf}'")
        await c.copy("COPY scrolls", c.connection.copy_records_to_table("scrolls", records=rows) if op["format"] == "binary" else
                     c.connection.copy_to_table("scrolls", source=pieces(), format=op["format"]))
        await c.commit()
    async with reader.operation("unroll", shelf=shelf, after=op["id"]) as read:
        read["rows"] = await reader.run("SELECT writer, md5(body) FROM scrolls WHERE shelf = $1 ORDER BY id", shelf, timed=kind == LONG)
    for _ in range(rest):
        await c.rest(not c.worker.is_over())


JOBS = [(2, copy_scrolls, (LONG,))]


def judge(j):
    written = {op["id"]: op for op in j.committed("scrolls")}
    for op in j.ok("unroll"):
        writer = op["rows"][0][0] if op["rows"] else 0
        j.require("D34", not writer or op["rows"] == written.get(writer, {}).get("rows"), "long rows differ from those of any committed COPY", op)
        j.require("B5", writer >= op["after"] or written.get(op["after"], {}).get("outcome") != "ok", "missed a COPY that had been acknowledged", op)
    for op in j.record["scrolls"]:
        if j.weather(op) == "quiet":
            j.require("D35", op["outcome"] == "ok", f"a COPY of {op['shelf']} rows got {op.get('code')} with no rival and no fault: {op.get('message')}", op)


PLANTS = [("D34", "a long row is damaged", lambda r: ok(r, "unroll")["rows"][-1].__setitem__(1, "planted")),
          ("B5", "long rows are not seen", lambda r: ok(r, "unroll").update(rows=[])),
          ("D35", "a COPY of long rows is refused", lambda r: ok(calm(r), "scrolls").update(outcome="failed", code="54000", message="planted"))]
