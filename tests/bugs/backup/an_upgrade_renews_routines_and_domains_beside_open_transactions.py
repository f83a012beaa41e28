"""S2: An old routine or domain keeps the rules of 0.4.0. Their renewal must fail no writer, and leave no index stale.

Promises: D97, D31. LEDGERLINE_0_4_0 names the binary of 0.4.0.
"""
# Slow set: takes long.
import os

import rig
from _dump import restored
from rig import Cluster, Session, expect_all, scratch

this = rig.BINARY
with scratch() as folder:
    rig.BINARY = os.environ["LEDGERLINE_0_4_0"]
    with Cluster(folder / "cluster") as old:
        Session(old.url).must(
            "CREATE DOMAIN small AS text CHECK (VALUE = lower(VALUE))", "CREATE DOMAIN smaller AS small CHECK (length(VALUE) < 9)",
            "CREATE TABLE tags (id int PRIMARY KEY, tag smaller, other small) PARTITION BY RANGE (id)", "CREATE TABLE all_tags PARTITION OF tags DEFAULT",
            "CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN new; END'",
            "CREATE TRIGGER pass BEFORE INSERT ON tags FOR EACH ROW EXECUTE FUNCTION pass()",
            "CREATE FUNCTION is_word(t text) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN t ~* '^[a-z]+$'; END $$",
            "CREATE FUNCTION is_deep(t text) RETURNS bool IMMUTABLE LANGUAGE sql AS $$ select t ~* '^[a-z]+$' $$",
            "CREATE FUNCTION in_sql(t text) RETURNS bool LANGUAGE sql AS $$ select t ~* '^[a-z]+$' $$",
            "CREATE FUNCTION is_keyed(t text) RETURNS bool IMMUTABLE LANGUAGE sql AS 'select public.is_deep(t)'",
            "CREATE TABLE fans (name text)", "CREATE INDEX ON fans (is_keyed(name))", "INSERT INTO fans VALUES ('\u017fam')")
    rig.BINARY = this
    with Cluster(folder / "cluster") as new:
        assert new.healthy()
        writer, reader, ASK = Session(new.url), Session(new.url), "SELECT is_word('\u017fam') OR in_sql('\u017fam')"
        assert all(reader(ASK) is True for _ in range(8))
        writer.must("BEGIN ISOLATION LEVEL SERIALIZABLE", "INSERT INTO tags VALUES (1, 'a', 'b')", ASK)
        upgrade = new.do("upgrade")
        print(upgrade.stdout, upgrade.stderr)
        expect_all(("how the command ended", upgrade.returncode, 0), ("what it names", [it in upgrade.stdout for it in ("tags", "is_word", "is_deep")], [False, False, True]),
                   ("an open writer", (writer("INSERT INTO tags VALUES (2, 'a', 'b')"), writer("COMMIT")), (1, -1)),
                   ("a session that has called the routines before", reader(ASK), False),
                   ("the routine below an index", reader("SELECT is_keyed(name) FROM fans"), False),
                   ("the index", reader("SELECT count(*) FROM fans WHERE is_keyed(name) = false"), 1),
                   ("a bad tag", reader("INSERT INTO tags VALUES (3, 'A', 'b')"), "23514"),
                   ("a new partition", reader("CREATE TABLE late PARTITION OF tags FOR VALUES FROM (10) TO (20)"), -1),
                   ("a new column", reader('ALTER TABLE tags ADD word smaller COLLATE "C"'), -1),
                   ("a bad word", reader("INSERT INTO tags (id, word) VALUES (11, 'Émile')"), "23514"),
                   ("errors of the restore", restored(new.url)[1], []))
