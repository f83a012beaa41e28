"""A table that is loaded through sorted files, and then indexed and mostly deleted beside a writer. Another gateway counts it after each step."""
import asyncio
import base64
import hashlib
from collections.abc import AsyncIterator
from typing import Any

from clients import BULK_PATIENCE, MAIN, Client
from records import Op, Record, calm, change, ok

# A load or an index is sorted from 32 MiB on, and makes files once it has 192 MiB, with 256 bytes added for each row. A DELETE keeps only keys from 16 MiB on.
ROWS, RANDOM_BYTES, KEPT = 19_000, 1800, 6000
SHORT_ROWS = 500_000  # The first load has these as well, and so do half of the others. Without them it is committed as rows
SCHEMA = [(MAIN, "CREATE TABLE pallets (id bigint PRIMARY KEY, batch bigint NOT NULL, tag bigint NOT NULL, filler text, digest text)")]
# The writer's rows have negative ids. It also sets the tag of a loaded row that is never deleted.
LOADED = "SELECT batch, count(*), sum(id)::bigint, count(*) FILTER (WHERE md5(id || filler) = digest) FROM pallets WHERE id >= 0 GROUP BY batch"
TAGGED = "SELECT id, tag FROM pallets WHERE {} > 0 ORDER BY 1"
FINAL, ERRORS = dict(pallets=(MAIN, LOADED), tagged=(MAIN, TAGGED.format("tag + 0"))), {}
FOREGROUND = dict(statement_priority="foreground")


async def load(c: Client, rows: int) -> Op:
    def line(id: int) -> str:
        filler = base64.b64encode(c.random.randbytes(RANDOM_BYTES if id < ROWS else 3)).decode()
        return f"{id}\t{op['id']}\t0\t{filler}\t{hashlib.md5(f'{id}{filler}'.encode()).hexdigest()}\n"

    async def lines() -> AsyncIterator[bytes]:
        for low in range(0, rows, 500):
            yield "".join(map(line, ids[low:low + 500])).encode()

    ids = c.random.sample(range(rows), rows)
    async with c.operation("pallet-step", step="load", rows=rows) as op:
        await c.simple("BEGIN; DROP INDEX IF EXISTS pallets_by_tag; TRUNCATE pallets")
        await c.copy("COPY pallets", c.connection.copy_to_table("pallets", source=lines()))
        await c.commit()
    return op


async def count(c: Client, batch: int, step: Op) -> None:
    """Until it succeeds. No write of the table is under way."""
    while True:
        async with c.operation("pallet-count", batch=batch, step=step["step"]) as op:
            await c.simple("BEGIN; SET LOCAL ledgerline.patient_reads = on")
            op.update(loaded=await c.once(LOADED), scanned=await c.once(TAGGED.format("tag + 0")))
            await c.simple("SET LOCAL enable_seqscan = off")
            op["indexed"] = await c.once(TAGGED.format("tag"))
            op["zeros"] = (await c.once("SELECT count(*) FROM pallets WHERE tag = 0"))[0][0]
            op["has_index"] = "pallets_by_tag" in str(await c.once("EXPLAIN " + TAGGED.format("tag")))
            await c.commit(mark=False)
        if op["outcome"] == "ok":
            return
        await asyncio.sleep(0.5)


async def write_beside(c: Client, batch: int, job: asyncio.Task[Op]) -> None:
    while not job.done():
        async with c.operation("pallet-write", batch=batch, row=c.random.randrange(KEPT)) as op:
            await c.simple("BEGIN")
            await c.run("INSERT INTO pallets VALUES (-$1::bigint, $2, $1)", op["id"], batch)
            await c.run("UPDATE pallets SET tag = $1 WHERE id = $2", op["id"], op["row"])
            await c.commit()
        await asyncio.wait([job], timeout=0.1)


async def stock_the_warehouse(c: Client) -> None:
    async def run(step: str) -> Op:
        async with c.operation("pallet-step", step=step, batch=loaded["id"]) as op:
            if step == "index":
                await c.simple("CREATE INDEX pallets_by_tag ON pallets (tag) INCLUDE (filler)", commits=True)
            else:
                await c.simple(f"BEGIN; DELETE FROM pallets WHERE id >= {KEPT}")
                await c.commit()
        return op

    # By default a round gives way for minutes, so a short course would see no index. The first, and half of the others, do not.
    is_paced, is_small = (bool(c.helpers) and c.random.random() < 0.5 for _ in range(2))
    writer, counter = c.helper("writer", 1), c.helper("counter", 2, server_settings=FOREGROUND)
    c = c.helper("paced") if is_paced else c.helper("loader", server_settings=FOREGROUND)
    c.patience = counter.patience = BULK_PATIENCE
    loaded = await load(c, ROWS if is_small else ROWS + SHORT_ROWS)
    if loaded["outcome"] == "ok":
        await count(counter, loaded["id"], loaded)
        for step in ("index", "delete"):
            if not c.worker.is_over():
                job = asyncio.create_task(run(step))
                await write_beside(writer, loaded["id"], job)
                await count(counter, loaded["id"], await job)
    await c.rest(4)


JOBS = [(2, stock_the_warehouse, ())]


def expected(j: Any, batch: int, until: float) -> tuple[list[list[int]], list[list[int]]]:
    """What LOADED and TAGGED must give, by the commits that had begun."""
    def committed(kind: str) -> list[Op]:
        return [op for op in j.committed(kind) if op.get("batch") == batch and op["t0"] < until]

    [loaded] = [op for op in j.record["pallet-step"] if op["id"] == batch]
    rows, tags = KEPT if committed("pallet-step") else loaded["rows"], {}
    for op in committed("pallet-write"):
        tags |= {-op["id"]: op["id"], op["row"]: op["id"]}
    return [[batch, rows, rows * (rows - 1) // 2, rows]], sorted(map(list, tags.items()))


def judge(j: Any) -> None:
    for op in j.ok("pallet-count"):
        loaded, tagged = expected(j, op["batch"], op["t0"])
        promise, brief = "D425" if op["step"] == "delete" else "D423", {name: op[name] for name in ("id", "at", "t0", "t1", "step", "loaded")}
        j.require(promise, op["loaded"] == loaded, f"after the {op['step']}, the loaded rows are not {loaded}", brief)
        j.require(promise, op["scanned"] == tagged, f"after the {op['step']}, a write beside it is lost, or a failed one is there", op)
        if op["has_index"]:
            zeros = loaded[0][1] - sum(id >= 0 for id, _ in tagged)
            j.require("D424", op["indexed"] == op["scanned"] and op["zeros"] == zeros, f"after the {op['step']}, the index differs from its table", op)
    if loads := [op["id"] for op in j.committed("pallet-step") if op["step"] == "load"]:
        loaded, tagged = expected(j, loads[-1], float("inf"))
        j.require("D423", (j.final["pallets"], j.final["tagged"]) == (loaded, tagged), f"in the end the loaded rows are {j.final['pallets']}, or a write is lost")
    for op in j.record["pallet-step"]:
        if j.weather(op) == "quiet":
            j.require("D35", op["outcome"] == "ok", f"a large {op['step']} got {op.get('code')} with no fault: {op.get('message')}", op)
    j.notes.append("Of the large steps, " + ", ".join(f"{sum(op['step'] == step for op in j.ok('pallet-step'))} {step}" for step in ("load", "index", "delete")) + " succeeded.")


def counted(record: Record, step: str) -> Op:
    return ok(record, "pallet-count", lambda op: op["step"] == step)


PLANTS = [("D423", "a file's row is damaged", lambda r: counted(r, "load")["loaded"][0].__setitem__(3, ROWS - 1)),
          ("D423", "a file is lost at the restart", lambda r: change(r, "pallets", lambda rows: [])),
          ("D424", "an index misses a write beside it", lambda r: counted(r, "index")["indexed"].pop()),
          ("D424", "an index keeps an old entry", lambda r: counted(r, "index").update(zeros=ROWS)),
          ("D425", "a wide DELETE leaves a row", lambda r: counted(r, "delete")["loaded"][0].__setitem__(1, KEPT + 1)),
          ("D425", "a wide DELETE undoes a write", lambda r: counted(r, "delete")["scanned"].pop()),
          ("D35", "a large step fails with no fault", lambda r: ok(calm(r), "pallet-step").update(outcome="failed", code="40001", message="planted"))]
