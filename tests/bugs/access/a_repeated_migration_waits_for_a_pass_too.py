"""S3: After 40003, a repeated DROP COLUMN IF EXISTS or ALTER TABLE IF EXISTS … RENAME succeeded while a frozen gateway still had the pass that it had broken.

The pass was for a view or a SECURITY DEFINER function that shows the column. The repetition finds nothing to change, and `aim_of` did not know these statements.

Promises: D82, D185.
"""
# Slow set: takes long.
from rig import *
import _passes
from _passes import with_pass

SCHEMA = ("CREATE TABLE cards (id int PRIMARY KEY, pin int)", "INSERT INTO cards VALUES (1, 4711)")
VIEW = "CREATE VIEW shown AS SELECT pin FROM cards; GRANT SELECT ON shown TO eve"
DEFINER = "CREATE OR REPLACE FUNCTION pin() RETURNS int SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT pin FROM cards WHERE id = 1); END'"

with cluster(journals=1, checkers=1) as c:
    admin, holder, cases = Session(c.urls[0]), c.processes("gateway")[1], []
    admin.must("CREATE USER eve")
    for code, _passes.READ, migration in (
        (VIEW, "SELECT pin FROM shown", "ALTER TABLE cards DROP COLUMN IF EXISTS pin CASCADE"),
        (DEFINER, "SELECT pin()", "ALTER TABLE IF EXISTS cards RENAME TO old_cards"),
    ):
        admin.must("DROP TABLE IF EXISTS cards", *SCHEMA, code)
        eve = with_pass(c, c.urls[1])
        send(signal.SIGSTOP, holder["pid"])
        assert admin(migration) == "40003", "the pass was not waited for"
        cases.append((f"the repetition of {migration}", admin(migration), "40003"))
        send(signal.SIGCONT, holder["pid"])
        eve.connection.close()
        assert c.healthy()
    expect_all(*cases)
