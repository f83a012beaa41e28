"""Pipelines with savepoints beside rivals, which make the gateway run them again unseen."""
import asyncpg

from clients import ACCOUNTS, MAIN, Rollback
from records import change, grouped, ok

TILLS = 3
SCHEMA = [(MAIN, "CREATE TABLE steps (op bigint, step int, PRIMARY KEY (op, step))"),
          (MAIN, "CREATE TABLE tills (id int PRIMARY KEY, turn bigint NOT NULL, holder bigint NOT NULL)"),
          (MAIN, f"INSERT INTO tills SELECT n, 0, 0 FROM generate_series(0, {TILLS - 1}) n"),
          (MAIN, "CREATE PROCEDURE announce(int) LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'told %', (SELECT balance FROM accounts WHERE id = $1); END $$")]
READS = ["SELECT balance FROM accounts WHERE id = {}", "COPY (SELECT balance FROM accounts WHERE id = {}) TO STDOUT", "CALL announce({})"]
FINAL = dict(steps=(MAIN, "SELECT op, step FROM steps"), tills=(MAIN, "SELECT id, turn FROM tills"))
ERRORS = dict(steps=["3B001", "25P01"])  # ROLLBACK TO, when the failure came outside any step or took the savepoints with it


async def take_steps(c):
    """Gives each step a savepoint of the same name. After a conflict it rolls back the failed step, and commits the others."""
    c = c.helper("wire", wire=True)
    async with c.operation("steps", marked=True, kept=[], updates=[], took=[]) as op:
        plan = [("BEGIN", None)]
        for step, till in enumerate(sorted(c.random.choices(range(TILLS), k=c.random.randint(2, 4)))):
            plan += [("SAVEPOINT step", None), (f"INSERT INTO steps VALUES ({op['id']}, {step})", None)]
            if c.random.random() < 0.5:
                plan += [(f"SELECT turn FROM tills WHERE id = {c.random.randrange(TILLS)}", None)]
            updates = c.random.random() < 0.6
            plan += [(f"UPDATE tills SET turn = turn + 1, holder = {op['id']} WHERE id = {till} RETURNING turn", None)] * updates
            is_kept = c.random.random() < 0.8
            plan += [("ROLLBACK TO step", None)] * (not is_kept) + [("RELEASE step", (step, till if updates else None) if is_kept else None)]
        ending = [f"INSERT INTO marks VALUES ({op['id']})", "COMMIT"]
        texts, answers = [text for text, _ in plan] + ending * (c.random.random() < 0.5), []
        op["sent"], done = texts, len(plan)
        try:
            await c.pipeline(texts, answers, commits=texts[-1] == "COMMIT")
        except (asyncpg.SerializationError, asyncpg.DeadlockDetectedError):
            done = op["failed_at"] = len(answers)
            op["status"] = c.connection.status
            if not 0 < done < len(plan):
                raise
            await c.simple("ROLLBACK TO step")
        finally:
            for place, (_, kept) in enumerate(plan[:done]):
                if kept:
                    op["kept"].append(kept[0])
                    op["updates"] += [kept[1]] * (kept[1] is not None)
                    if kept[1] is not None and place < len(answers):
                        op["took"].append([kept[1], int(answers[place - 1][1][0][0])])
        if len(answers) < len(plan) + len(ending):
            answers = await c.pipeline(ending, commits=True)
        if answers[-1][0] != "COMMIT":
            raise Rollback
    await c.rest(0.06)


async def transfer_in_a_pipeline(c):
    """With no BEGIN. Some first learn the balances, from rows, from COPY or from notices. The judge of all transfers judges these."""
    c, (source, target), amount = c.helper("wire", wire=True), c.random.sample(range(ACCOUNTS), 2), c.random.randint(1, 300)
    changes, reads = sorted([(source, -amount), (target, amount)]), c.random.random() < 0.5
    async with c.operation("transfer", style="flushed" if reads else "one-pipeline", changes=changes, lone=not reads, marked=True) as op:
        balances = ["balance"] * 2
        if reads:
            op["read"] = c.random.choice(READS)
            answers = await c.pipeline([op["read"].format(id) for id, _ in changes], sync=False)
            balances = [rows[0][0] for _, rows in answers]
        updates = [f"UPDATE accounts SET balance = {balance} + {by} WHERE id = {id}" for (id, by), balance in zip(changes, balances)]
        await c.pipeline([*updates, f"INSERT INTO marks VALUES ({op['id']})"], commits=True)
    await c.rest(0.08)


JOBS = [(g, job, ()) for g in range(3) for job in (take_steps, transfer_in_a_pipeline)]


def judge(j):
    stored = grouped(j.final["steps"], lambda row: row[0])
    for op in j.record["steps"]:
        found = [step for _, step in stored.get(op["id"], [])]
        j.require("D90", found == op["kept"] * (op["id"] in j.marks), f"has the steps {found}, and was told of {op['kept']}", op)
        if op.get("failed_at"):
            wanted = "I" if op["sent"][op["failed_at"]:] in (["COMMIT"], []) else "E"
            j.require("D90", op["status"] == wanted, f"after its failure the session's status was {op['status']}", op)
    winners = j.committed("steps")
    for (till, turn), ops in grouped(((op, took) for op in winners for took in op["took"]), lambda pair: tuple(pair[1])).items():
        j.require("B4", len(ops) == 1, f"turn {turn} of till {till} was taken twice", *(op for op, _ in ops))
    for till, turn in j.final["tills"]:
        count = sum(op["updates"].count(till) for op in winners)
        j.require("D90", turn == count, f"till {till} ends at turn {turn}, after {count} updates")


def taken_twice(record):
    one, other = [op for op in record["steps"] if op["outcome"] == "ok" and op["took"]][:2]
    other["took"] = one["took"]


PLANTS = [("D90", "a step that was reported is missing", lambda r: change(r, "steps", lambda rows: rows[1:])),
          ("D90", "a step that was rolled back is there", lambda r: ok(r, "steps", lambda op: op["kept"])["kept"].pop()),
          ("D90", "a failed pipeline is left idle", lambda r: ok(r, "steps").update(failed_at=1, status="I")),
          ("D90", "an update is made twice", lambda r: change(r, "tills", lambda rows: [[id, turn + 1] for id, turn in rows])),
          ("B4", "two pipelines take one turn", taken_twice)]
