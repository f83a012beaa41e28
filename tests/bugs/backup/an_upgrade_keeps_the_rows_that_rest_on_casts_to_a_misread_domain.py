"""S1: A dump restores a table empty if its check casts to a domain that 0.4.0 misread, and a row breaks that.

Promises: D97, D98. LEDGERLINE_0_4_0 names the binary of 0.4.0.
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
            *[f"CREATE DOMAIN {name} AS text CHECK (VALUE ~* '^[a-z]+$')" for name in ("word", "indexed", "used")],
            "CREATE DOMAIN short AS word CHECK (length(VALUE) < 9)", "CREATE TABLE tags (tag used)",
            *[f"CREATE TABLE {table} (visits int, name text CHECK (name::{domain} IS NOT NULL))"
              for table, domain in (("fans", "short"), ("sound", "word"), ("guests", "indexed"), ("hosts", "used"))],
            "CREATE INDEX by_word ON guests ((name::indexed))", "INSERT INTO sound VALUES (0, 'ann')",
            *[f"INSERT INTO {table} VALUES (0, 'ann'), (0, '\u017fam')" for table in ("fans", "guests", "hosts")])
    rig.BINARY = this
    with Cluster(folder / "cluster") as new:
        assert new.healthy()
        first, session = new.do("upgrade"), Session(new.url)
        print(first.stdout, first.stderr)
        copy, _ = restored(new.url)
        expect_all(("how the command ended", first.returncode, 0),
                   *[(f"the restored {table}", copy(f"SELECT count(*) FROM {table}"), 2) for table in ("fans", "guests", "hosts")],
                   ("a check that no row breaks", session("SELECT convalidated FROM pg_constraint WHERE conname = 'sound_name_check'"), True),
                   ("a new bad row", session("INSERT INTO fans VALUES (0, '\u017fue')"), "23514"),
                   ("an update beside the index", session("UPDATE guests SET visits = 1"), 2),
                   ("a rebuild of the index", session("REINDEX INDEX by_word"), -1),
                   ("the drop of the index", session("DROP INDEX by_word"), -1),
                   ("a second run", new.do("upgrade").returncode, 0),
                   ("a bad row after it", session("INSERT INTO guests VALUES (0, '\u017fue')"), "23514"))
