"""S2: a portal that is bound under `SET ROLE`, and first executed after the role has changed, has the later role's policies and schemas, with no error.

Promises D50, D96, D250. This is a variant of a_portal_keeps_the_tables_that_it_was_bound_to.py. A job that opens an asyncpg cursor under each tenant's role,
and reads them afterwards, gets every tenant's rows from each. `Portal::as_bound` (crates/sql/session/src/session/portal.rs) keeps only the path.
The policies, and the schemas of that path that may be used, are chosen for the user of the Execute. PostgreSQL chooses both at the Bind.
It shows every time, on the earlier binaries too. It holds with ON_POSTGRES=1, and with CONTROL=1, which reads each cursor at once. A refusal with 0A000 holds too.
"""
import asyncio

import asyncpg
from rig import *


async def read_both(url, query):
    connection, cursors, rows = await asyncpg.connect(url), [], []
    try:
        async with connection.transaction():
            await connection.execute("SET LOCAL search_path = north, south, public")
            for tenant in "north", "south":
                await connection.execute(f"SET LOCAL ROLE {tenant}")
                cursors.append(await connection.cursor(f"{query} -- of {tenant}"))
                if os.environ.get("CONTROL"):
                    rows.append(await cursors.pop().fetch(10))
            await connection.execute("RESET ROLE")
            rows += [await cursor.fetch(10) for cursor in cursors]
            return [[row[0] for row in some] for some in rows]
    except asyncpg.PostgresError as error:
        return error.sqlstate


with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE orders (tenant text)", "INSERT INTO orders VALUES ('north'), ('south')",
           "ALTER TABLE orders ENABLE ROW LEVEL SECURITY", "GRANT SELECT ON orders TO PUBLIC")
    for tenant in "north", "south":
        a.must(f"CREATE ROLE {tenant}", f"CREATE POLICY of_{tenant} ON orders TO {tenant} USING (tenant = '{tenant}')",
               f"CREATE SCHEMA {tenant} AUTHORIZATION {tenant}", f"CREATE TABLE {tenant}.fans AS SELECT '{tenant}' AS tenant",
               f"GRANT SELECT ON {tenant}.fans TO {tenant}")
    expect_all(*((what, asyncio.run(read_both(s.url, f"SELECT tenant FROM {table} ORDER BY 1")), [["north"], ["south"]], "0A000")
                 for what, table in [("policies", "orders"), ("schemas that only one role may use", "fans")]))
