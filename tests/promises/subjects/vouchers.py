"""Checkouts whose first statement names a key of a cold table, so that its row is fetched early. Now and then another gateway has only just written that key."""
from time import monotonic as now
from typing import Any

from clients import MAIN, Client
from records import Op, Record, ok

BOOTHS, RENEWAL = 6, 8  # Each booth has a table. It is emptied after so many seconds, since placement makes a small table hot after ten
SCHEMA = [(MAIN, "CREATE TABLE booths (id int PRIMARY KEY, holder bigint)"), (MAIN, f"INSERT INTO booths SELECT generate_series(0, {BOOTHS - 1})")]
SCHEMA += [(MAIN, f"CREATE TABLE vouchers{booth} (id bigint PRIMARY KEY, n int)") for booth in range(BOOTHS)]
FINAL, ERRORS = {}, {"voucher": ["23505"]}

# Each statement gets the voucher's key and its booth.
TYPES, BOOTH, INSERT = [20, 23], "UPDATE booths SET holder = $1 WHERE id = $2 RETURNING id", "INSERT INTO {} VALUES ($1, 5)"
# What the other gateway does, and the row's value after that.
SCENES = dict(new=([], None), inserted=([INSERT], 5), changed=([INSERT, "UPDATE {} SET n = n + 1 WHERE id = $1"], 6),
              deleted=([INSERT, "DELETE FROM {} WHERE id = $1"], None), emptied=([INSERT, "TRUNCATE {}"], None))
ENDINGS = dict(select="SELECT n FROM {} WHERE id = $1", insert="INSERT INTO {} VALUES ($1, 1)",
               upsert="INSERT INTO {} AS old VALUES ($1, 1) ON CONFLICT (id) DO UPDATE SET n = -old.n RETURNING n")


async def redeem(c: Client, booth: int) -> None:
    async def send(client: Client, *texts: str, commits: bool) -> list[list[str]]:
        client.may_commit = commits
        texts = tuple(text.format(f"vouchers{booth}") for text in texts)
        return (await client.exchange(texts[0], client.connection.prepared_pipeline(texts, TYPES, [key, booth])))[-1][1]

    buyer, other, key = c.helper("buyer", wire=True), c.helper("other", 1, wire=True), c.random.getrandbits(60)
    [scene], ending = c.random.choices(list(SCENES), [50, 1, 1, 1, 0]), list(ENDINGS)[booth % len(ENDINGS)]
    if now() > getattr(c, "renewal", 0):
        scene, c.renewal = "emptied", now() + RENEWAL
    await buyer.connect()
    for text in SCENES[scene][0]:
        async with other.operation("voucher-write", key=key) as write:
            await send(other, text, commits=True)
        if write["outcome"] != "ok":
            return
    async with buyer.operation("voucher", key=key, scene=scene, ending=ending) as op:
        if booth < len(ENDINGS):
            op["rows"] = await send(buyer, BOOTH, ENDINGS[ending], commits=True)
        else:
            await send(buyer, "BEGIN", BOOTH, commits=False)
            op["rows"] = await send(buyer, ENDINGS[ending], commits=False)
            await buyer.commit(mark=False)
    await c.rest(0.01)


JOBS = [(booth + booth // len(ENDINGS), redeem, (booth,)) for booth in range(BOOTHS)]


def judge(j: Any) -> None:
    for op in j.record["voucher"]:
        if "rows" in op or op.get("code") == "23505":
            n = SCENES[op["scene"]][1]
            wanted = dict(select=[[str(n)]] if n else [], insert="23505" if n else [], upsert=[[str(-n if n else 1)]])[op["ending"]]
            j.require("D427", op.get("rows", "23505") == wanted, f"the {op['ending']} of a key that was {op['scene']} did not give {wanted}", op)


def redeemed(record: Record, ending: str, scene: str) -> Op:
    return ok(record, "voucher", lambda op: (op["ending"], op["scene"]) == (ending, scene))


PLANTS = [("D427", "an early row misses a change", lambda r: redeemed(r, "select", "changed").update(rows=[["5"]])),
          ("D427", "an early row outlasts a TRUNCATE", lambda r: redeemed(r, "upsert", "emptied").update(rows=[["-5"]])),
          ("D427", "a duplicate key is let in", lambda r: redeemed(r, "insert", "new").update(scene="inserted"))]
