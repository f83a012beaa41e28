"""S3: A right on a column that 0.4.0 wrongly left to a table's former owner outlives the upgrade unseen.

Promises: D50, D82. It is stored exactly as a right that the new owner gave, so only the operator can tell them apart.
So `upgrade` must name it and change nothing until that review, and a restore must name it.
LEDGERLINE_0_4_0 and LEDGERLINE_0_4_1 name the binaries of those releases.
"""
# Slow set: takes long.
import os
import shutil

import rig
from rig import Cluster, Session, expect_all, ledgerline, scratch

READ = "SET ROLE ann; SELECT number FROM cards"
KEPT = ['REVOKE SELECT (number), UPDATE ("Holder") ON public.cards FROM ann', "REVOKE SELECT (number) ON public.shown FROM ann"]


def named(said):
    return sorted(line.split(";")[0] for line in said.splitlines() if line.startswith("REVOKE") and line.endswith(" shop"))


def review(folder, version):
    with Cluster(folder) as new:
        assert new.healthy()
        refused, operator = new.do("upgrade"), Session(new.url, dbname="shop")
        expect_all(("whether the upgrade was refused", refused.returncode != 0, True), ("the version then", new.status()["cluster_version"], version),
                   ("the rights that it names", named(refused.stderr), sorted(KEPT)), ("how many it names", refused.stderr.count("REVOKE"), 2))
        operator.must(KEPT[0])
        expect_all(("what is left to review", named(new.do("upgrade").stderr), KEPT[1:]),
                   ("the upgrade after the review", new.do("upgrade", "--rights-reviewed").returncode, 0),
                   ("whether the version has risen", new.status()["cluster_version"] > version, True),
                   ("a later run", new.do("upgrade").returncode, 0),
                   ("the former owner's read", Session(new.url, dbname="shop")(READ), "42501"),
                   ("a right that the operator has kept", operator("SELECT has_column_privilege('ann', 'shown', 'number', 'SELECT')"), True))


this = rig.BINARY
with scratch() as folder:
    rig.BINARY = os.environ["LEDGERLINE_0_4_0"]
    with Cluster(folder / "direct") as old:
        Session(old.url).must("CREATE ROLE ann", "CREATE ROLE bob", "CREATE DATABASE shop")
        Session(old.url, dbname="shop").must(
            'CREATE TABLE cards (number text, "Holder" text)', "INSERT INTO cards VALUES ('4111')", "CREATE VIEW shown AS TABLE cards",
            "ALTER TABLE cards OWNER TO ann", "ALTER VIEW shown OWNER TO ann", "SET ROLE ann",
            'GRANT SELECT (number), UPDATE ("Holder") ON cards TO ann', "GRANT SELECT (number) ON shown TO ann", "RESET ROLE", "REASSIGN OWNED BY ann TO bob",
            # No change of owner can have left these.
            "CREATE TABLE plain (n int)", "GRANT ALL ON plain TO ann", "GRANT SELECT (n) ON plain TO PUBLIC", "GRANT SELECT (number) ON cards TO bob")
        old.do("backup", "--to", folder / "archive").check_returncode()
    shutil.copytree(folder / "direct", folder / "by_0_4_1", ignore=lambda at, names: [it for it in names if (rig.Path(at) / it).is_socket()])
    rig.BINARY = os.environ["LEDGERLINE_0_4_1"]
    with Cluster(folder / "by_0_4_1") as between:
        assert between.healthy()
        between.do("upgrade").check_returncode()
    rig.BINARY = this
    review(folder / "direct", 9)
    review(folder / "by_0_4_1", 9)
    restore = ledgerline("restore", "--dir", folder / "copy", "--from", folder / "archive")
    expect_all(("how a restore ends", restore.returncode, 0), ("the rights that it names", named(restore.stdout), sorted(KEPT)))
