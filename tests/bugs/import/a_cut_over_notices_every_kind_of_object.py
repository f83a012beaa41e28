"""S2: A cut-over goes ahead in silence although the source has a new rule, parent table or aggregate, or has redefined a collation or a sequence's owner.

In the target, a unique key then admits what the source's forbids, a DELETE removes rows that the source keeps, and a parent lacks its child's rows.
Nothing is listed, and `--skip-unsupported` was not given.
Promises D78, D122 and D374, and import.md: the cut-over "compares the two catalogs, and lists all that differs", and refuses if the source has
changed an object or the target lacks a new one. No fault. 0.4.0 has the bug too.
Cause: `accept_schema_changes` (crates/operate/import/src/steps/cut_over.rs) drops each new statement of the stage BeforeCopy untried, and
`read` (catalogs.rs), which is to make up for that, reads none of these kinds.
Seen 3 of 3 on 4663694d. It holds with CONTROL=1, which leaves out the changes.
"""
# Slow set: takes long.
import os

from _import import Import
from rig import Session, cluster, expect_all, postgres

SCHEMA = """CREATE COLLATION mail (provider = icu, locale = 'und');
            CREATE TABLE fans (id serial PRIMARY KEY, email text COLLATE mail UNIQUE); INSERT INTO fans (email) VALUES ('ann@example.com');
            CREATE TABLE sales (id int PRIMARY KEY); CREATE TABLE old_sales (id int PRIMARY KEY); INSERT INTO old_sales VALUES (1)"""
CASES = {
    "a_collation": ("""ALTER COLLATION mail RENAME TO old; CREATE COLLATION mail (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
                       ALTER TABLE fans ALTER email TYPE text COLLATE mail; DROP COLLATION old""", "INSERT INTO fans VALUES (7, 'Ann@example.com')"),
    "a_rule": ("CREATE RULE keep AS ON DELETE TO fans DO INSTEAD NOTHING", "DELETE FROM fans"),
    "a_parent": ("ALTER TABLE old_sales INHERIT sales", "SELECT count(*) FROM sales"),
    "an_aggregate": ("CREATE AGGREGATE total(int) (sfunc = int4pl, stype = int)", "SELECT total(id) FROM fans"),
    "a_sequences_owner": ("ALTER SEQUENCE fans_id_seq OWNED BY NONE", "TRUNCATE fans RESTART IDENTITY; SELECT nextval('fans_id_seq') > 1"),
}

with postgres() as p, cluster(gateways=1) as c:
    results = []
    for name, (change, probe) in CASES.items():
        for side in p, c:
            Session(side.url).must(f"CREATE DATABASE {name}")
        source_url, target_url = (f"{side.url.rpartition('/')[0]}/{name}" for side in (p, c))
        source = Session(source_url)
        source.must(SCHEMA)
        with Import(source_url, target_url) as moving:
            assert moving.is_running(), moving.said()
            source.must("SELECT" if os.environ.get("CONTROL") else change, "BEGIN")
            wanted = source(probe)
            source.must("ROLLBACK")
            if moving.cut_over("--accept-schema-changes"):
                results.append((name, Session(target_url)(probe), wanted))
            else:
                assert "refused" in moving.answer.stderr, moving.answer.stderr
    expect_all(*results)
