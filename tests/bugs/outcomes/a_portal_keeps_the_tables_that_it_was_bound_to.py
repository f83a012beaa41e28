"""S2: a portal that is bound, and first executed after `SET search_path`, reads or writes the other schema's table with no error.

Promises D50, D96, D250. asyncpg's `await connection.cursor(…)` only binds. So a job that opens a cursor for each tenant's schema, and then reads them,
gets the last tenant's rows from all. A bound UPDATE likewise changes the wrong table, and is acknowledged.
docs/sql/queries.md says that a query starts at its first Execute, but not that its names are resolved anew. `Progress::Bound`
(crates/sql/session/src/session/portal.rs) has only the parameters, and the plan is made under the settings of the Execute.
It shows every time, on 0.4.0 too. It holds with ON_POSTGRES=1. A refusal with 0A000 holds too.
"""
import asyncio

import asyncpg
from _pipelines import Wire, bind, execute
from rig import *


async def read_both(url):
    connection, cursors = await asyncpg.connect(url), []
    try:
        async with connection.transaction():
            for tenant in "north", "south":
                await connection.execute(f"SET LOCAL search_path = {tenant}")
                cursors.append(await connection.cursor("SELECT name FROM fans"))
            return [(await cursor.fetchrow())[0] for cursor in cursors]
    except asyncpg.PostgresError as error:
        return error.sqlstate


with server() as s:
    a = Session(s.url)
    for tenant in "north", "south":
        a.must(f"CREATE SCHEMA {tenant}", f"CREATE TABLE {tenant}.fans AS SELECT 'of {tenant}' AS name")
    read = asyncio.run(read_both(s.url))
    Wire(s.url).ask(bind("SET search_path = north"), execute(), bind("UPDATE fans SET name = 'changed'", "later"),
                    bind("SET search_path = south"), execute(), execute("later"))
    expect_all(("what the two cursors gave", read, ["of north", "of south"], "0A000"),
               ("the table that the bound UPDATE did not name", a("SELECT name FROM south.fans"), "of south"))
