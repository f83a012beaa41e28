"""S2: `tsvector_update_trigger` stores a wrong vector: it keeps the old one after its text column is renamed, and markup in one column hides the next one's words.

So a search finds a row by words that it no longer has, or misses it. After the rename PostgreSQL fails the UPDATE with 42703, and it parses each column alone.
It also rejects a column that is no text, and a configuration without a schema.

Promises: D151, D297.
Cause: in crates/sql/executor/src/routine/vector_trigger.rs, `is_needless` passes over a name that is no column, and `function_of` joins the texts by `concat_ws`.
Seen 3 of 3, and 0.4.0 has it too. Control: it holds with ON_POSTGRES=1, and for plain words (the first case).
"""
from rig import *


def stored(title, body, arguments="'pg_catalog.english', title, body"):
    a.must("TRUNCATE events",
           f"CREATE OR REPLACE TRIGGER words BEFORE INSERT OR UPDATE ON events FOR EACH ROW EXECUTE FUNCTION tsvector_update_trigger(words, {arguments})")
    return a("INSERT INTO events VALUES (1, %s, %s) RETURNING words::text", [title, body])


def after_rename():
    stored("cats", "")
    a.must("ALTER TABLE events RENAME title TO name")
    return a("UPDATE events SET name = 'dogs' RETURNING words::text")


with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE events (id int, title text, body text, words tsvector)")
    expect_all(("plain words", stored("cats", "dogs"), "'cat':1 'dog':2"),
               ("a bracket in each column", stored("kids <ten", "free concert -> tonight"), "'concert':4 'free':3 'kid':1 'ten':2 'tonight':5"),
               ("a tag in the title", stored("the <style> talk", "concert tonight"), "'concert':2 'tonight':3"),
               ("a column that is no text", stored("cats", "", "'pg_catalog.english', title, id"), "42804"),
               ("a configuration without a schema", stored("cats", "", "'english', title"), "22023"),
               ("an update after a rename", after_rename(), "42703", "'dog':1"))
