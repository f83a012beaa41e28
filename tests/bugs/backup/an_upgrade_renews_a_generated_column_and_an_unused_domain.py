"""S2: After `ledgerline upgrade`, a generated column or a domain that 0.4.0 misread goes on judging new rows wrongly.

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
            "CREATE TABLE fees (rate real, usual real, is_standard boolean GENERATED ALWAYS AS (rate IN (1.1, 2.2, usual)) STORED)",
            "CREATE INDEX ON fees (is_standard)", "INSERT INTO fees VALUES (1.1, 5)",
            "CREATE DOMAIN small AS text CHECK (VALUE = lower(VALUE))")
    rig.BINARY = this
    with Cluster(folder / "cluster") as new:
        assert new.healthy()
        new.do("upgrade").check_returncode()
        session = Session(new.url)
        session.must('CREATE TABLE words (word small COLLATE "C")')
        expect_all(("a new row", session("INSERT INTO fees VALUES (1.1, 6) RETURNING is_standard"), True),
                   ("the update", session("UPDATE fees SET is_standard = DEFAULT"), 2),
                   ("the rows after it", session("SELECT count(*) FROM fees WHERE is_standard"), 2),
                   ("a bad word", session("INSERT INTO words VALUES ('Émile')"), "23514"),
                   ("errors of the restore", restored(new.url)[1], []))
