"""S1: Any rewrite or UPDATE computes generated columns again, so a referenced one changes unasked and its children are orphaned or lose their parent.

PostgreSQL computes a stored column only when a column that it reads is assigned, and a rewrite copies it. execute/apply.rs `complete_row`
computes them all, for every new version of a row. That differs once the function has been replaced, or the column has been widened.
ddl/task.rs `copy_rows` then stores new keys and validates no foreign key, so a key that is shown as valid has orphans. An UPDATE of an
unrelated column runs the key's ON UPDATE action.
Fix: have a rewrite carry stored columns over, and an UPDATE compute only those of `Write::assigned`. A refusal to replace the function passes.
"""
# Expected to fail until its bug is fixed.
from rig import *

SLUG = "CREATE OR REPLACE FUNCTION slug(text) RETURNS text IMMUTABLE LANGUAGE sql AS $$ SELECT {} $$"

with server() as s:
    ask = Session(s.url)
    ask.must(SLUG.format("lower($1)"),
             "CREATE TABLE pages (id int PRIMARY KEY, title text, slug text GENERATED ALWAYS AS (slug(title)) STORED UNIQUE, note text)",
             "CREATE TABLE links (id int PRIMARY KEY, page text REFERENCES pages (slug) ON UPDATE SET NULL)",
             "INSERT INTO pages (id, title) VALUES (1, 'About Us'), (2, 'Our Team')", "INSERT INTO links VALUES (1, 'about us'), (2, 'our team')")
    ask(SLUG.format("replace(lower($1), ' ', '-')"))
    ask.must("UPDATE pages SET note = 'checked' WHERE id = 2")
    link = ask("SELECT page FROM links WHERE id = 2")
    ask("ALTER TABLE pages ADD token uuid DEFAULT gen_random_uuid()")
    expect_all(("orphans after a column was added", ask.rows("SELECT id FROM links WHERE page NOT IN (SELECT slug FROM pages)"), []),
               ("a link after its page's note was set", link, "our team"))
