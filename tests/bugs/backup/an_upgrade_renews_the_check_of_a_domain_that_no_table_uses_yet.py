"""S1: `ledgerline upgrade` passes over a misread check of a domain that no table uses yet. A table that is made afterwards admits rows that the check forbids, and a dump restores it empty.

Promises: D97, D31, and the changelog's "It renews such a check". LEDGERLINE_0_4_0 names the binary of 0.4.0, which admits such rows too.
Cause: `Outdated::of` (crates/operate/extract/src/outdated.rs) finds a domain's checks only by their copies in tables.
It showed in every run. CONTROL=1 gives the domain a table before the upgrade, and holds.
"""
# Slow set: takes long.
import os

import rig
from _dump import restored
from rig import Cluster, Session, expect_all, scratch

ODD = "\u017fam"
this = rig.BINARY
with scratch() as folder:
    rig.BINARY = os.environ["LEDGERLINE_0_4_0"]
    with Cluster(folder / "cluster") as old:
        Session(old.url).must("CREATE DOMAIN handle AS text CHECK (VALUE ~* '^[a-z]+$')")
        if os.environ.get("CONTROL"):
            Session(old.url).must("CREATE TABLE earlier (name handle)")
    rig.BINARY = this
    with Cluster(folder / "cluster") as new:
        assert new.healthy()
        new.do("upgrade").check_returncode()
        session = Session(new.url)
        session.must("CREATE TABLE fans (name handle)", "INSERT INTO fans VALUES ('ann'), ('bob')")
        assert session(f"SELECT '{ODD}' ~* '^[a-z]+$'") is False
        odd = session(f"INSERT INTO fans VALUES ('{ODD}')")
        copy, errors = restored(new.url)
        expect_all(("a name that the check forbids", odd, "23514"),
                   ("the restored rows", copy("SELECT count(*) FROM fans"), session("SELECT count(*) FROM fans")),
                   ("errors of the restore", errors, []))
