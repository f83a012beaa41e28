"""S2: after an enum's label is renamed, a prepared statement that names it fails with 22P02. Once the name is used again, it stores the other member.

PostgreSQL reads the literal when the statement is prepared, and keeps that member until one of the statement's tables changes.
Promise: D50. D55 ("follows changes of schema") can be read to allow it, but the manual lists no such difference.
Cause: any new catalog makes `Statement::plan` (crates/sql/session/src/session/statement.rs) bind the text again. Only literals of times are kept.
Seen in every run. It holds with ON_POSTGRES=1, and before the rename.
"""
from rig import *

with server() as s:
    client = Session(s.url)
    client.must("CREATE TYPE stage AS ENUM ('new', 'paid')", "CREATE TABLE orders (id int PRIMARY KEY, stage stage)",
                "PREPARE pay AS INSERT INTO orders VALUES ($1, 'paid') RETURNING stage::text")
    before = client("EXECUTE pay(1)")
    client.must("ALTER TYPE stage RENAME VALUE 'paid' TO 'authorized'")
    renamed = client("EXECUTE pay(2)")
    client.must("ALTER TYPE stage ADD VALUE 'paid'")
    expect_all(("before", before, "paid"), ("after the rename", renamed, "authorized", "0A000"),
               ("after the name is used again", client("EXECUTE pay(3)"), "authorized", "0A000"))
