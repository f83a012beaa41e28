"""S3: if an ordinary role drops a column of its own table in the source, the importer runs that column's default in the target as the superuser of `--to`.

The stream no longer has the column, so each `COPY` of the importer computes the default, which may call the role's own function.
Here that copies a value from a closed table into the role's own. A function that changes the schema is refused there.

Promises: D179 (owners and privileges are carried), and the intent of D373.
Cause: `Changes::apply` in crates/operate/import/src/follow/batch.rs names only the stream's columns, and does not look whether the
target's table has others.
Seen 3 of 3. It holds with CONTROL=1, which keeps the column.
"""
# Expected to fail until its bug is fixed.
from _import import Import
from _roles import log_in
from _subscriber import eventually
from rig import *

with postgres() as old, cluster() as new:
    Session(old.url).must("CREATE USER intern", "CREATE SCHEMA intern AUTHORIZATION intern",
                          "CREATE TABLE cards (card text PRIMARY KEY)", "INSERT INTO cards VALUES ('secret')")
    intern = log_in(old.url, "intern")
    intern.must("CREATE FUNCTION card() RETURNS text LANGUAGE sql AS 'TABLE public.cards'", "CREATE TABLE notes (id int PRIMARY KEY, note text DEFAULT card())")
    assert intern("INSERT INTO notes VALUES (1)") == "42501"
    with Import(old.url, new.url) as moving:
        assert moving.is_running(), moving.said()
        intern.must("INSERT INTO notes VALUES (1, '')" if os.environ.get("CONTROL") else "ALTER TABLE notes DROP note; INSERT INTO notes VALUES (1)")
        there = log_in(new.url, "intern")
        eventually(lambda: there("SELECT count(*) FROM notes"), 1, 10)
        expect("secret" in str(there.rows("TABLE notes")), False, what="whether the intern has read the closed table")
