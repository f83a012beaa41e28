"""S1: A partition key that 0.4.0 misread keeps rows in the wrong partition, since `ledgerline upgrade` moves none and only names the table.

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
        session = Session(old.url)
        session.must("CREATE ROLE clerk", "GRANT CREATE ON SCHEMA public TO clerk", "SET ROLE clerk")
        for table, last in (("fans", "\u017fam"), ("sound", "sam"), ("narrow", "\u017fam")):
            session.must(f"""CREATE TABLE {table} (id int GENERATED ALWAYS AS IDENTITY, gone int, name text NOT NULL CHECK (name <> ''))
                             PARTITION BY LIST ((name ~* '^[a-z]+$'))""", f"ALTER TABLE {table} DROP gone", f"CREATE INDEX ON {table} (name)",
                         f"CREATE TABLE {table}_plain PARTITION OF {table} FOR VALUES IN (true) PARTITION BY RANGE (id)",
                         f"CREATE TABLE {table}_all PARTITION OF {table}_plain DEFAULT", f"INSERT INTO {table} (name) VALUES ('ann'), ('{last}')")
        session.must("CREATE TABLE fans_others PARTITION OF fans DEFAULT", "CREATE TABLE sound_others PARTITION OF sound DEFAULT",
                     "CREATE VIEW all_fans AS TABLE fans")
    rig.BINARY = this
    with Cluster(folder / "cluster") as new:
        assert new.healthy()
        session, INDEXES = Session(new.url), "SELECT string_agg(indexname, ' ' ORDER BY indexname) FROM pg_indexes WHERE schemaname = 'public'"
        indexes, first, second = session(INDEXES), new.do("upgrade"), new.do("upgrade")
        print(first.stdout, first.stderr)
        places = "SELECT string_agg(id || ' ' || tableoid::regclass, ', ' ORDER BY id) FROM "
        expect_all(("how the command ended", (first.returncode, second.returncode), (0, 0)),
                   ("what a second run names", [it in second.stdout for it in ("fans", "sound", "narrow")], [False, False, True]),
                   ("a new row", session("INSERT INTO fans OVERRIDING SYSTEM VALUE VALUES (3, '\u017fue')"), 1),
                   ("the places of the rows", session(places + "fans"), "1 fans_all, 2 fans_others, 3 fans_others"),
                   ("those that had no need to move", session(places + "sound"), "1 sound_all, 2 sound_all"),
                   ("those that had nowhere to go", session(places + "narrow"), "1 narrow_all, 2 narrow_all"),
                   ("the indexes", session(INDEXES), indexes),
                   ("a search by a view", session("SELECT id FROM all_fans WHERE name = '\u017fam'"), 2),
                   ("the restored rows", restored(new.url)[0]("SELECT count(*) FROM fans"), 3))
