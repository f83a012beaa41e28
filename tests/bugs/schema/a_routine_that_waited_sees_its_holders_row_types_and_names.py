"""S2: A routine that has waited for a row lock still commits by the catalog from before its wait, in variants that the fix of `newer_catalog.rs` misses.

At PostgreSQL's READ COMMITTED, a DO block misses the holder's new column in a table's row type (`jsonb_populate_record(NULL::shops, …)` drops the value), a new overload,
a new table earlier in the search path, and takes a stale branch whose first statement is COMMIT.
At BOTH levels, a deferred trigger also misses a domain's new check, a swapped sequence and an enum's new label.

Promises: D226 (whoever gets a lock sees all that was committed under it, or fails with 40001), D50, and the changelog ("A routine or trigger that gets a lock sees the tables,
types and sequences that its earlier holder made").

Cause (read): in crates/sql/context/src/context/newer_catalog.rs, `Change::Meanings` covers only types and sequences, not a table's row type or a name that now resolves otherwise.
`!is_in_doubt && !can_run_again` returns early for a deferred trigger. `under_present_catalog` passes over EndsTransaction, so an IF's question is never looked at.

Control: ON_POSTGRES=1. With CONTROL=1 the migration commits first, and the test holds.
"""
# Slow set: takes long.
from rig import *

SCENE = """DROP SCHEMA IF EXISTS public, tenant CASCADE; CREATE SCHEMA public; CREATE SCHEMA tenant;
CREATE TABLE migrations (id int PRIMARY KEY, version int); INSERT INTO migrations VALUES (1, 0); CREATE TABLE log (line text); CREATE TABLE orders (id int);
CREATE TABLE shops (id int); INSERT INTO shops VALUES (1); CREATE TYPE unit AS ENUM ('a'); CREATE DOMAIN cents AS int; CREATE SEQUENCE numbers;
CREATE FUNCTION fee(numeric) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN 'old'; END $$"""
LOG = "INSERT INTO log SELECT "
ROW_TYPE = ("ALTER TABLE shops ADD vat int", LOG + """jsonb_populate_record(NULL::shops, '{"id": 1, "vat": 2}')""", "(1,2)")
IN_A_BLOCK = [ROW_TYPE,
              ("CREATE FUNCTION public.fee(int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN 'new'; END $$", LOG + "fee(1)", "new"),
              ("CREATE TABLE tenant.shops AS SELECT 2 AS id", LOG + "id FROM shops", "2"),
              ("CREATE TABLE done ()", f"IF to_regclass('done') IS NULL THEN COMMIT; {LOG} 'not migrated'; END IF", None)]
DEFERRED = [ROW_TYPE,
            ("ALTER DOMAIN cents ADD CHECK (VALUE > 0)", LOG + "(-1)::cents", None),
            ("ALTER SEQUENCE numbers RENAME TO former; CREATE SEQUENCE numbers START 100", LOG + "nextval('numbers')", "100"),
            ("ALTER TYPE unit ADD VALUE 'b'", LOG + "enum_range(NULL::unit)", "{a,b}")]

with server(journals=1) as running:
    cases = []
    for level in ["postgresql"] if os.environ.get("ON_POSTGRES") else ["snapshot", "postgresql"]:
        if not os.environ.get("ON_POSTGRES"):
            Session(running.url).must(f"ALTER DATABASE ledgerline SET ledgerline.read_committed = '{level}'")
        for way, variants in ("a DO block", IN_A_BLOCK), ("a deferred trigger", DEFERRED):
            for change, work, wanted in variants:
                migration, client = Session(running.urls[0]), Session(running.urls[1])
                body = f"PERFORM FROM migrations WHERE id = 1 FOR SHARE; {work};"
                migration.must(SCENE, f"""CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {body} RETURN NULL; END $$;
                                          CREATE CONSTRAINT TRIGGER audit AFTER INSERT ON orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION audit()""")
                client.must("SET search_path = tenant, public")
                migration.must("BEGIN", "UPDATE migrations SET version = 1", change, *["COMMIT"] * bool(os.environ.get("CONTROL")))
                answer = client.waiting(f"DO $$ BEGIN {body} END $$" if way == "a DO block" else "INSERT INTO orders VALUES (1)", 0.6)
                assert os.environ.get("CONTROL") or not answer.done(), answer.result()
                migration.must("COMMIT")
                assert answer.result(30) in (-1, 1, "23514", "40001"), client.complaint
                if answer.result() != "40001":
                    cases.append((f"at {level}, {way} after {change[:38]}", migration("SELECT line FROM log"), wanted))
    expect_all(*cases)
