"""S3: An open transaction still gets a row through a view, a policy or a definer, after names were swapped so as to hide it.

The names are labels of an enum, sequences, types, or columns that are read as JSON.
Promise: D82. No fault. Cause: crates/sql/catalog/src/revocation.rs minded only the names of relations, routines and columns.
"""
from rig import Session, expect_all, server

SCHEMA = """
    CREATE TYPE audience AS ENUM ('a', 'b');
    CREATE SEQUENCE a; CREATE SEQUENCE b START 1000; CREATE DOMAIN type_a AS numeric(2, 1); CREATE DOMAIN type_b AS numeric(2, 0);
    CREATE TABLE papers (body text, audience audience, a bool, b bool);
    INSERT INTO papers VALUES ('secret', 'a', true, false)"""
LABELS = "ALTER TYPE audience RENAME VALUE '{}' TO '{}'"
DOORS = {
    "view": ("CREATE VIEW door AS SELECT body FROM papers WHERE {}; GRANT SELECT ON door TO eve", "SELECT count(*) FROM door"),
    "policy": ("CREATE POLICY door ON papers USING ({}); ALTER TABLE papers ENABLE ROW LEVEL SECURITY; GRANT SELECT ON papers TO eve",
               "SELECT count(*) FROM papers"),
    "definer": ("CREATE FUNCTION door() RETURNS bigint SECURITY DEFINER LANGUAGE sql AS $$SELECT count(*) FROM papers WHERE {}$$", "SELECT door()"),
}
CASES = [("audience = 'a'", LABELS, ["definer"]), ("audience::text = 'a'", LABELS, DOORS),
         ("nextval('a') < 1000", "ALTER SEQUENCE {} RENAME TO {}", ["definer"]),
         ("0.4::type_a > 0", "ALTER DOMAIN type_{} RENAME TO type_{}", ["definer"]),
         ("(to_jsonb(papers) ->> 'a')::bool", "ALTER TABLE papers RENAME {} TO {}", DOORS)]

with server() as s:
    admin, checks = Session(s.url), []
    admin.must("CREATE USER eve")
    for condition, rename, doors in CASES:
        for door in doors:
            create, query = DOORS[door]
            admin.must("DROP SCHEMA public CASCADE; CREATE SCHEMA public; GRANT USAGE ON SCHEMA public TO eve", SCHEMA, create.format(condition))
            eve = Session(s.url, user="eve")
            assert eve(query) == 1
            eve.must("BEGIN", "SELECT 1")
            admin.must("; ".join(rename.format(*names) for names in ["ax", "ba", "xb"]))
            answer = eve(query)
            eve.must("ROLLBACK")
            checks.append((f"the {door} with {condition}, in the open transaction and after it", (answer in (0, "40001"), eve(query)), (True, 0)))
    expect_all(*checks)
