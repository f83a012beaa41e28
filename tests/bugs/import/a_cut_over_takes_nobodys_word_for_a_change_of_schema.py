"""S3: `--accept-schema-changes`, which every new partition needs, opens a target that lacks the source's other changes, such as a narrower view."""
from _import import Import
from rig import *

CHANGES = {
    '"shown"': "CREATE OR REPLACE VIEW shown AS SELECT id FROM orders WHERE id > 1",
    '"invoked"': "ALTER VIEW invoked SET (security_invoker)",
    '"gone"': "DROP VIEW gone",
    '"peek"': "ALTER FUNCTION peek SECURITY INVOKER",
    '"mood"': "ALTER TYPE mood ADD VALUE 'keen'",
    '"positive"': "ALTER TABLE orders ADD CONSTRAINT positive CHECK (id > 0)",
    '"by_code"': "CREATE UNIQUE INDEX by_code ON orders (code)",
    'default "code"': "ALTER TABLE orders ALTER code SET DEFAULT 2",
    'column "code"': "ALTER TABLE orders ALTER code SET NOT NULL",
    '"numbers"': "ALTER SEQUENCE numbers INCREMENT 10",
}

with postgres() as old, cluster(gateways=1) as new:
    source = Session(old.url)
    source.must("CREATE TABLE orders (id int PRIMARY KEY, code int DEFAULT 1)", "CREATE TYPE mood AS ENUM ('calm')", "CREATE SEQUENCE numbers",
                *(f"CREATE VIEW {name} AS SELECT id FROM orders" for name in ("shown", "invoked", "gone")),
                "CREATE FUNCTION peek() RETURNS int SECURITY DEFINER LANGUAGE sql AS 'SELECT code FROM public.orders'")
    with Import(old.url, new.url) as moving:
        source.must(*CHANGES.values())
        expect(moving.cut_over("--accept-schema-changes"), False, what="whether the cut-over goes ahead")
        expect_all(("a session of the source", source("SELECT 1"), 1), *((f"{name} is named", name in moving.answer.stderr, True) for name in CHANGES))
        Session(new.url).must("SET default_transaction_read_only = off", *CHANGES.values())
        expect(moving.cut_over("--accept-schema-changes"), True, what="the cut-over, once the target has the changes")
        expect("target lacks" in moving.answer.stdout, False, what="whether it names something as missing")
