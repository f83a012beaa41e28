"""S1: An import opens its target with another value in a row than the source has, if a label of an enum was renamed and its name used again.

The source renames 'paid' to 'authorised', adds a new 'paid', and stores an order as 'paid'. The importer applies that under the old type.
The cut-over asks for the same changes in the target, and those turn the order into 'authorised'. With `--no-compare` it then succeeds,
although it promises to compare the tables that were altered.

Promises: D78, D122, D377.
Cause: a table's fingerprint lacks the labels of its types, so crates/operate/import/src/steps/cut_over.rs does not count it as altered (a guess).
Seen 3 of 3. Control: with CONTROL=1 the order is stored after both sides have been changed.
"""
# Expected to fail until its bug is fixed.
from _import import Import
from rig import *

CHANGES = "ALTER TYPE state RENAME VALUE 'paid' TO 'authorised'", "ALTER TYPE state ADD VALUE 'paid'"

with postgres() as old, cluster(gateways=1) as new:
    source, target = Session(old.url), Session(new.url)
    source.must("CREATE TYPE state AS ENUM ('new', 'paid')", "CREATE TABLE orders (id int PRIMARY KEY, state state)", "INSERT INTO orders VALUES (1, 'paid')")

    def pay():
        source.must("INSERT INTO orders VALUES (2, 'paid')")
        time.sleep(2)

    def migrate():
        target.must("SET default_transaction_read_only = off", *CHANGES)

    with Import(old.url, new.url) as moving:
        source.must(*CHANGES)
        for step in (migrate, pay) if os.environ.get("CONTROL") else (pay, migrate):
            step()
        if moving.cut_over("--accept-schema-changes", "--no-compare"):
            expect(Session(new.url).rows("TABLE orders ORDER BY id"), Session(old.url).rows("TABLE orders ORDER BY id"), what="the target's orders")
        else:
            assert not os.environ.get("CONTROL") and "differ" in moving.answer.stderr + moving.said()
