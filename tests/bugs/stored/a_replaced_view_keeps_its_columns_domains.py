"""S5: a few definitions are judged otherwise than in PostgreSQL. A replaced view's column may lose its domain, and an index may cast an array to text.

Conversely, an index on a `bytea` as text gets 42P17. That `LIKE` copied a check as NOT VALID is mended. No row is wrong. 0.4.0 has them too.
Promises: D50, D254, and D97 since PostgreSQL cannot restore such an index.
Causes: `Cast::volatility` in `types/src/cast.rs` judges these casts otherwise, and `copy_definition` in `ddl/src/like.rs` keeps `validated`.
That of the view was not traced.
Seen 3 of 3 on 4663694d. Control: it holds with ON_POSTGRES=1.
"""
from rig import Session, expect_all, server

with server() as s:
    session = Session(s.url)
    session.must("CREATE DOMAIN amount AS int CHECK (VALUE > 0)", "CREATE TABLE orders (id int, total amount, seats int[], code bytea, term text)",
                 "CREATE VIEW totals AS SELECT total FROM orders", "ALTER TABLE orders ADD CHECK (id > 0) NOT VALID",
                 "CREATE TABLE copied (LIKE orders INCLUDING ALL)")
    expect_all(("replacing the view", session("CREATE OR REPLACE VIEW totals AS SELECT id AS total FROM orders"), "42P16", "0A000"),
               ("an index on an array as text", session("CREATE INDEX ON orders ((seats::text))"), "42P17", "0A000"),
               ("an index on text as an interval", session("CREATE INDEX ON orders ((term::interval))"), "42P17", "0A000"),
               ("an index on bytes as text", session("CREATE INDEX ON orders ((code::text))"), -1, "0A000"),
               ("the copied check is valid", session("SELECT convalidated FROM pg_constraint WHERE conrelid = 'copied'::regclass"), True))
