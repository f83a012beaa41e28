"""S1: If only a cast in a check or an index uses a domain that 0.4.0 misread, `ledgerline upgrade` neither renews nor names it. If a row breaks it, a dump restores its table empty.

Promises: D97, D98, and upgrade.md ("If old rows break one, it says so and leaves that check NOT VALID"). LEDGERLINE_0_4_0 names the binary of 0.4.0.
Cause: `in_place::is_in_use` looks only at the types of columns, and `compute_alike` takes any two `Op::Domain` for alike.
Seen in every run. The failing UPDATE and REINDEX were a regression of b25bf58e, and now hold. The binary before it restores the dump empty too.
CONTROL=1 makes all this after the upgrade, and holds.
"""
# Slow set: takes long.
import os

import rig
from _dump import restored
from rig import Cluster, Session, expect_all, scratch

SCHEMA = ["CREATE DOMAIN word AS text CHECK (VALUE ~* '^[a-z]+$')",
          "CREATE TABLE fans (visits int, name text CHECK (name::word IS NOT NULL))", "CREATE INDEX by_word ON fans ((name::word))",
          "INSERT INTO fans VALUES (0, 'ann')", "INSERT INTO fans VALUES (0, '\u017fam')"]
IS_CONTROL, this = os.environ.get("CONTROL"), rig.BINARY
with scratch() as folder:
    rig.BINARY = os.environ["LEDGERLINE_0_4_0"]
    with Cluster(folder / "cluster") as old:
        Session(old.url).must(*([] if IS_CONTROL else SCHEMA))
    rig.BINARY = this
    with Cluster(folder / "cluster") as new:
        assert new.healthy()
        upgrade, session = new.do("upgrade"), Session(new.url)
        upgrade.check_returncode()
        print(upgrade.stdout)
        for statement in SCHEMA if IS_CONTROL else []:
            session(statement)
        if "fans" not in upgrade.stdout:
            rows = session("SELECT count(*) FROM fans")
            expect_all(("an update of another column", session("UPDATE fans SET visits = visits + 1"), rows),
                       ("a rebuild of the index", session("REINDEX INDEX by_word"), -1),
                       ("the rows of a restored dump", restored(new.url)[0]("SELECT count(*) FROM fans"), rows))
