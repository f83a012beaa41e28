r"""S2: A policy or routine that 0.4.0 misread, such as one with `E'\v'`, keeps that meaning after the upgrade, but a restored dump silently gives it PostgreSQL's.

Promise: D97 (what `pg_dump` writes restores to the same rows and the same meaning).
Cause: it keeps `Rules::OfVersion8`, but is printed as written, so the restore reads it by the new rules.
The cases of checks, whose tables were restored empty, now hold. See journal/bugs/a-misread-check-emptied-a-restored-table.md.
Seen 3 of 3 times. 0.4.0 does not have it: with CONTROL=1 it dumps and restores by itself. LEDGERLINE_0_4_0 names its binary.
"""
# Slow set: takes long.
import rig
from _dump import restored
from rig import *

QUERIES = ["SELECT count(*) FROM fees", "SELECT count(*) FROM names", "SELECT count(*) FROM words", "SELECT tidy('victor')",
           "GRANT SELECT ON deals TO clerk; SET ROLE clerk; SELECT count(*) FROM deals"]
this = os.environ["LEDGERLINE_0_4_0"] if os.environ.get("CONTROL") else rig.BINARY
with scratch() as folder:
    rig.BINARY = os.environ["LEDGERLINE_0_4_0"]
    with Cluster(folder / "cluster") as old:
        Session(old.url).must(
            "CREATE TABLE fees (rate real, usual real, CHECK (rate NOT IN (1.1, 2.2, usual)))", "INSERT INTO fees VALUES (1.1, 5), (3, 5)",
            "CREATE TABLE names (name text CHECK (name ~* '^[a-z]+$'))", "INSERT INTO names VALUES ('ann'), (U&'\\017Fam')",
            "CREATE DOMAIN small AS text CHECK (VALUE = lower(VALUE))", 'CREATE TABLE words (word small COLLATE "C")',
            "INSERT INTO words VALUES ('ann'), ('Émile')",
            r"CREATE FUNCTION tidy(t text) RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT btrim(t, E' \t\n\r\v\f') $$",
            "CREATE ROLE clerk", "CREATE TABLE deals (rate real, usual real)", "INSERT INTO deals VALUES (1.1, 5), (3, 5)",
            "ALTER TABLE deals ENABLE ROW LEVEL SECURITY", "CREATE POLICY usual ON deals USING (rate IN (1.1, 3, usual))")
    rig.BINARY = this
    with Cluster(folder / "cluster") as new:
        assert new.healthy()
        new.do("upgrade").check_returncode()
        source, (copy, errors) = Session(new.url), restored(new.url)
        expect_all(*[(query, copy(query), source(query)) for query in QUERIES], ("errors of the restore", errors, []))
