"""S1: A definition with the mark of 0.4.0's rules loses it in a dump, or cannot be restored.

Promise: D97. An upgrade leaves such marks only rarely on most kinds of object, so this writes them as a dump would.
"""
from _dump import restored
from rig import *

OLD = "ledgerline.as_in_0_4({} ~* '^[a-z]+$')".format
NAME, ODD = OLD("name"), "'\u017fam'"
with cluster() as c:
    session = Session(c.url)
    session.must(
        f"CREATE DOMAIN word AS text DEFAULT ledgerline.as_in_0_4(({ODD} ~* 's')::text) CHECK ({OLD('VALUE')})",
        f"CREATE TABLE fans (name word CHECK ({NAME}), is_word bool GENERATED ALWAYS AS ({NAME}) STORED, flag bool DEFAULT {OLD(ODD)})",
        f"CREATE UNIQUE INDEX ON fans (name, {NAME}) WHERE {NAME}", f"ALTER TABLE fans ADD EXCLUDE (name WITH =) WHERE ({NAME})",
        "ALTER TABLE fans REPLICA IDENTITY FULL", f"CREATE POLICY words ON fans USING ({NAME}) WITH CHECK ({NAME})",
        "CREATE TABLE plain (name text)", "ALTER TABLE plain REPLICA IDENTITY FULL", f"CREATE PUBLICATION words FOR TABLE plain WHERE ({NAME})",
        "CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'",
        f"CREATE TRIGGER skip BEFORE INSERT ON plain FOR EACH ROW WHEN ({OLD('new.name')}) EXECUTE FUNCTION skip()",
        f"CREATE TABLE split (n int, name text) PARTITION BY RANGE (n, {NAME})", "CREATE TABLE part PARTITION OF split FOR VALUES FROM (1, true) TO (2, false)",
        f"INSERT INTO fans (name) VALUES ({ODD})", f"INSERT INTO split VALUES (1, {ODD})",
        "CREATE VIEW found (word) AS SELECT ledgerline.as_in_0_4((SELECT * FROM (SELECT name FROM fans WHERE name ~* '^s') it))",
        "CREATE VIEW written AS SELECT ledgerline.as_in_0_4((SELECT name FROM fans WHERE name ~* '^s')) WITH CHECK OPTION",
        "CREATE MATERIALIZED VIEW kept AS SELECT ledgerline.as_in_0_4((WITH every_fan AS (TABLE fans) SELECT name FROM every_fan WHERE name ~* '^s'))",
        f"CREATE FUNCTION has_s(t text, b bool DEFAULT {OLD(ODD)}) RETURNS bool LANGUAGE sql SET ledgerline.rules = 8 SET search_path = public AS $$ select b AND t ~* 's' $$")
    copy, errors = restored(c.url)
    marks = [subprocess.check_output([POSTGRES / "pg_dump", "--schema-only", url], text=True) for url in (c.url, c.url.rsplit("/", 1)[0] + "/restored")]
    answers = {"SELECT is_word AND flag FROM fans": True, "SELECT count(*) FROM part": 1, "SELECT count(word) FROM found": 1, "SELECT count(*) FROM kept": 1,
               f"SELECT has_s({ODD})": True, f"INSERT INTO plain VALUES ({ODD})": 0, "INSERT INTO written VALUES ('\u017fue')": 1,
               "INSERT INTO fans DEFAULT VALUES RETURNING name": "true"}
    checked = subprocess.run([POSTGRES / "psql", "-qXAt", c.url, "-f", Path(__file__).resolve().parents[3] / "scripts/check-rows.sql"], capture_output=True, text=True)
    expect_all(("errors of the restore", errors, []), ("the marks in both dumps", [it.count("ledgerline.as_in_0_4(") for it in marks], [17, 17]),
               ("what scripts/check-rows.sql finds", checked.stdout.strip() + checked.stderr, ""),
               *[(query, (session(query), copy(query)), (answer, answer)) for query, answer in answers.items()])
