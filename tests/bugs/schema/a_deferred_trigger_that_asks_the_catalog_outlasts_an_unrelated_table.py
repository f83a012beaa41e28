"""S5: At PostgreSQL's READ COMMITTED, COMMIT fails with 40001 if a deferred trigger asks the catalog anything, and anybody creates an unrelated table while it runs.

The trigger updates a row, for which it waits, and then reads its own table's columns from pg_attribute, or calls `nextval` with a text.
Meanwhile a third session runs `CREATE TABLE unrelated ()`. PostgreSQL and the last release commit.

Promises: D50, and read-committed.md ("the client's statement starts again"), which lists no such 40001.

Cause (read): `require_present_catalog` in crates/sql/context/src/context/newer_catalog.rs fails with SchemaChanged for any `Change::Objects` after any question,
when `routines_may_change_schema` is off, as it is for deferred triggers at a COMMIT. Nothing runs those again.

It showed in every run. It is new: 3c6d0995 holds.
Control: ON_POSTGRES=1. With CONTROL=1 no table is created, and the test holds.
"""
from rig import *

SCENE = """DROP SCHEMA public CASCADE; CREATE SCHEMA public; CREATE SEQUENCE numbers;
CREATE TABLE totals (id int PRIMARY KEY, n int); INSERT INTO totals VALUES (1, 0); CREATE TABLE log (line text); CREATE TABLE orders (id int);
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE totals SET n = n + 1 WHERE id = 1; INSERT INTO log {}; RETURN NEW; END $$;
CREATE CONSTRAINT TRIGGER audit AFTER INSERT ON orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION audit()"""

with server(journals=1) as running:
    if not os.environ.get("ON_POSTGRES"):
        Session(running.url).must("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'")
    holder, client, other, cases = Session(running.urls[0]), Session(running.urls[1]), Session(running.urls[0]), []
    for question in "SELECT attname FROM pg_attribute WHERE attrelid = TG_RELID AND attnum > 0", "SELECT nextval('numbers'::text)":
        holder.must(SCENE.format(question), "BEGIN", "SELECT FROM totals FOR UPDATE")
        client.must("BEGIN", "INSERT INTO orders VALUES (1)")
        answer = client.waiting("COMMIT", 1)
        assert not answer.done(), answer.result()
        other.must(*["CREATE TABLE unrelated ()"] * (not os.environ.get("CONTROL")))
        holder.must("COMMIT")
        cases.append((f"the COMMIT and the log's lines, with {question[:32]}", (answer.result(30), other("SELECT count(*) FROM log")), (-1, 1)))
    expect_all(*cases)
