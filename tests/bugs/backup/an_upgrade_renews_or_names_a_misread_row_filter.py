"""S2: `ledgerline upgrade` neither renews nor names the row filter of a publication that 0.4.0 misread. Its stream goes on leaving out rows that a query with the same condition finds.

Promises: D97, D50. LEDGERLINE_0_4_0 names the binary of 0.4.0. The changelog does not say what becomes of a row filter.
Cause: `by_newest_rules` (extract/src/outdated/in_place.rs) passes over `Object::Publication`.
Seen in every run. No regression. CONTROL=1 makes the publication after the upgrade, and holds.
"""
# Slow set: takes long.
import os
import subprocess

import rig
from rig import Cluster, Session, expect_all, scratch

SCHEMA = ["CREATE TABLE deals (id int PRIMARY KEY, rate real, usual real, note text)", "ALTER TABLE deals REPLICA IDENTITY FULL",
          "CREATE PUBLICATION listed FOR TABLE deals WHERE (rate IN (1.1, 3, usual))"]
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
        if "listed" not in upgrade.stdout:
            session.must("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')",
                         "INSERT INTO deals VALUES (1, 1.1, 5, 'wanted'), (2, 3, 5, 'wanted')")
            end = session("SELECT pg_current_wal_lsn()::text")
            stream = subprocess.run([rig.POSTGRES / "pg_recvlogical", "-d", new.url, "-S", "feed", "--start", "-n", "-f", "-", "-E", end,
                                     "-o", "proto_version=1", "-o", "publication_names=listed"], capture_output=True, check=True, timeout=30)
            expect_all(("the rows in the stream", stream.stdout.count(b"wanted"),
                        session("SELECT count(*) FROM deals WHERE rate IN (1.1, 3, usual)")))
