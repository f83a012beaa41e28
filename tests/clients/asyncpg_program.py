"""asyncpg: it prepares with Flush and no Sync, and keeps its statements while the schema and settings change."""

import asyncio
import os

import asyncpg

READ = "SELECT price FROM seats WHERE id = $1"
RAISE_PRICE = "UPDATE seats SET price = price + 1 RETURNING price"


async def a_read_after_a_prepare_is_fresh(db, rival):
    for _ in range(3):
        statement = await db.prepare(READ)
        price = await rival.fetchval(RAISE_PRICE)
        assert await statement.fetchval(1) == price


async def a_transaction_reads_as_of_its_first_query(db, rival):
    for reads_no_rows in (
        lambda: db.prepare(READ),
        lambda: db.execute(f"PREPARE price AS {READ}"),
        lambda: db.execute("EXPLAIN TABLE seats"),
        lambda: db.execute("LOCK seats IN ACCESS SHARE MODE"),
        lambda: db.execute("SET CONSTRAINTS ALL DEFERRED"),
    ):
        async with db.transaction():
            await reads_no_rows()
            price = await rival.fetchval(RAISE_PRICE)
            assert await db.fetchval(READ, 1) == price


async def a_cursor_is_as_fresh_as_its_first_fetch(db, rival):
    async with db.transaction():
        cursor = await db.cursor(READ, 1)  # Bind, and no Execute yet.
        price = await rival.fetchval(RAISE_PRICE)
        # PostgreSQL takes a portal's snapshot at Bind, at every level.
        assert (await cursor.fetchrow())["price"] == price or not await is_ledgerline(db)


async def the_wait_after_a_prepare_is_no_part_of_the_statement(db, rival):
    statement = await db.prepare("SELECT statement_timestamp()")
    meanwhile = await rival.fetchval("SELECT clock_timestamp()")
    assert await statement.fetchval() >= meanwhile


async def a_kept_statement_is_prepared_again_when_its_columns_change(db, rival):
    await db.execute("CREATE TABLE fans (id int, name text); INSERT INTO fans VALUES (1, 'Ada')")
    for change, columns in (
        ("SELECT", ["id", "name"]),
        ("ALTER TABLE fans ADD city text", ["id", "name", "city"]),
        ("ALTER TABLE fans RENAME name TO alias", ["id", "alias", "city"]),
    ):
        await rival.execute(change)
        assert list((await db.fetchrow("SELECT * FROM fans")).keys()) == columns


async def a_parameter_may_be_a_label_that_was_just_added(db, rival):
    await db.execute("CREATE TYPE tier AS ENUM ('stalls')")
    assert await db.fetchval("SELECT $1::tier", "stalls") == "stalls"
    await rival.execute("ALTER TYPE tier ADD VALUE 'box'")
    assert await db.fetchval("SELECT $1::tier", "box") == "box"


async def a_literal_keeps_the_time_zone_that_it_was_prepared_in(db, rival):
    text = "SELECT extract(epoch FROM '1970-01-02 00:00'::timestamptz)::int, '1970-01-02 00:00Z'::timestamptz::text"
    for connection in db, rival:
        await connection.execute("SET timezone = 'UTC'")
    await rival.fetchrow(text)
    statement = await db.prepare(text)
    for connection in db, rival:
        await connection.execute("SET timezone = 'Asia/Tokyo'")
    assert tuple(await statement.fetchrow()) == (24 * 3600, "1970-01-02 09:00:00+09")
    assert (await (await rival.prepare(text)).fetchrow())[0] == 15 * 3600


async def is_ledgerline(db):
    return "Ledgerline" in await db.fetchval("SHOW server_version")


def connect():
    return asyncpg.connect(os.environ["DATABASE_URL"], server_settings={"search_path": "asyncpg"})


async def main():
    db = await connect()
    await db.execute("""DROP SCHEMA IF EXISTS asyncpg CASCADE; CREATE SCHEMA asyncpg;
        CREATE TABLE seats (id int PRIMARY KEY, price int); INSERT INTO seats VALUES (1, 10)""")
    await db.close()
    for story in (
        a_read_after_a_prepare_is_fresh,
        a_transaction_reads_as_of_its_first_query,
        a_cursor_is_as_fresh_as_its_first_fetch,
        the_wait_after_a_prepare_is_no_part_of_the_statement,
        a_kept_statement_is_prepared_again_when_its_columns_change,
        a_parameter_may_be_a_label_that_was_just_added,
        a_literal_keeps_the_time_zone_that_it_was_prepared_in,
    ):
        db, rival = await connect(), await connect()
        await story(db, rival)
        await asyncio.gather(db.close(), rival.close())


asyncio.run(main())
